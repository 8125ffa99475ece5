# A second post sent the assignee back to the first position

**Found by** the third clients tester, a model. That post was out of coverage while the sender moved, and the sender's handheld then died.

**Cause.** A post took positions only from its own reports, and not from another post's updates.

**Fix.** A response has `tracked_at`, the time of its position report. A post adopts a later one than its own, unless it has a later mayday with a position, and then ignores earlier reports.
Adopting every update was rejected, because the outdated post's answer would then erase the other post's better position.

**Cost.** A move of an incident with a private text takes two updates, since the other posts need one too. If a post's clock is slow by more than the time between two reports, the other post keeps its own position.

**Test.** `console.TestPostThatMissedAMoveKeepsTheAssigneesDestination` failed before the change.

**Not fixed.** That slow clock (`console.TestKnownIssueSlowClockOfAPostRestoresAnOldPosition`): a post cannot tell it from a delayed update. Reports would need an order that their sender sets.

An incidents tester, a model, found that the assignee keeps an old position if only another post than the assigning one saw the move (`console.TestKnownIssueAssigningPostMissesAMoveThatAnotherPostSaw`).
Updates from every post were not tried. An assignee applies updates as they arrive, so a delayed one would replace a later position.
