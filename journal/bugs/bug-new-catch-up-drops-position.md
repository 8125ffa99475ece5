# A catch-up dropped the tracked position of an unassigned mayday

**Found by** the fourth operator tester, a model. A sender moved by 1 km and fell silent. A new or restored post showed the position in the mayday, and sent the assignee there.

**Cause.** An import rebuilt the incident from its maydays. Only a briefing carried a later position, and an unassigned incident has none.

**Fix.** A post adopts the position in another post's snapshot by [the rule for briefings](bug-new-second-post-old-position.md). A team mate's tracked position is not taken, because it has no report IDs and only that handheld's clock would order it.
Without another post, a new one therefore has only the mayday's position until the sender reports again.

**Test.** `console.TestNewPostGetsTheTrackedPositionOfAnUnassignedMayday` failed before the change.

**A rescuer who is enrolled later** had the same gap, as that tester suspected. A team mate of the sender now takes the position from the answer to its [recovery request](bug-new-page-after-restore.md), by the same rule.
Other teams get no position reports, so nothing would replace that position there, and they do not take it. `console.TestEnrolledTeamMateGetsTheTrackedPositionOfASilentSender` failed before the change.
