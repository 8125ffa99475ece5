# The assigning post sent a later private text to a former team member

**Found by** the third tester of the incident fixes, a model. A post returned to coverage, and got a further mayday before the bulletin of an earlier move. Its automatic update gave the text to the rescuer who had left.

**Cause.** An update quoted every text of the incident, and the post's check covered only the team changes before the assignment.

**Fix.** An update for a team quotes only the private maydays that the deciding action names. A count of team changes in the mayday was rejected, because its sender can miss the bulletin too.

**Cost.** A team gets the new position at once, but the further text only with the acknowledgement. An operator who acts before the bulletin arrives still sends the text to the former member, since a post cannot know of every move (`console.TestKnownIssueActionAtAnOutdatedPostGivesAPrivateTextToAFormerMember`).

**Tests.** `console.TestTeamGetsALaterPrivateMaydayTextOnlyAfterAnAction` failed before the change.

**Why it stays.** A post that lacks the bulletin has the same state as one in a mission without the move. To withhold the text in the first case, it would have to withhold it in every partition, from a team that is on its way to a rescue.
The former member's handheld could hide the text, but would still have received it, and may lack the bulletin too. No attempt was made.
