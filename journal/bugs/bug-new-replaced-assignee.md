# A replaced assignee never got the assignment

**Found by** the operator's tools tester, a model.

**Cause.** An assignment names a handheld's ID, and a replacement has a new one. Nothing compared the open assignments with a changed roster.

**Fix.** The responsible post repeats the action for the replacement, and sends an update when an assigned team gets a member. While a revoked assignee has no replacement,
the console names that fault.

**What the first fix broke.** The clients tester, a model, found that the update told the team "new position" although nothing had moved. A briefing now keeps its ID
unless its destination changes.

The repeated action also [overruled operators](bug-new-reassignment-overrules-operator.md).

**Cost.** A post that restarts sends that update once more.

**Tests.** `console.TestAssignmentFollowsTheRoster` fails without the repeated action, and `TestNewMemberOfAnAssignedTeamCausesNoNoticeOfAMovement` failed before the second change.
