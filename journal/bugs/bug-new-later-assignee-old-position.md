# A later assignee got an old position

**Found by** the fourth tester of the incident fixes, a model. A mayday to all hands was followed by a private one from 800 m away. The replacement of the assignee, or a new member of the assigned team, got the first position.

**Cause.** An earlier fix sent the updates of such an incident only to the assignee. Everybody else kept the first briefing, and a copy of an action changes no known position.

**Fix.** A new position goes to all hands again, with the shared subject. The private text follows as it does after an action.

**Cost.** A move takes two messages, and the assignee's briefing lacks the private text between them.

**Tests.** `console.TestLaterAssigneesGetThePositionOfAPrivateMaydayThatFollowsOneToAllHands` failed before the change.
