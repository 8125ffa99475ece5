# Bug 119: an assignment was lost, closed or shown to the wrong rescuer

**Found by** the incidents tester, a model, in seven scripts. For example, a team mate's withdrawal told an assignee to stop, while the post
still had the confirmed finding open.

**Cause.** Each handheld groups messages into incidents by itself, and applied a post's response to its own whole group.

**Fix.** Each message has the status of the highest action that names it, and an incident derives its status, assignee and verdict from those.

| Case | Change | Test in `console` |
|---|---|---|
| A further mayday crossed a closure | The latest mayday's open action decides | `TestFurtherMaydayThatCrossesAClosureGoesToTheNewAssignee` |
| One sighting was withdrawn | References to the sightings that the assignee lacks keep the assignment | `TestAssigneeKeepsAFindingWhoseSightingItKnowsIsWithdrawn` |
| The team had one finding where the post had two | A finding is closed once all its sightings are | `TestFindingIsClosedBySeparateClosuresOfItsSightings` |
| A batch closure closed a confirmed or assigned finding | A further person keeps the verdict, and each closure continues its own finding's sequence | `TestBatchClosureSparesConfirmedAndConcurrentlyAssignedFindings` |
| A late response revived an assignment | An announced end is never cleared | `TestLateResponseOfAnotherPostRevivesNoEndedAssignment` |
| A team had two spellings | Team addresses are compared in folded form | `TestAssignmentFollowsTheRoster` |

Each test named here failed on f086509, with stubs for the functions that it lacks.

**Cost.** Closing a batch takes one message for each distinct sequence number among its findings.
