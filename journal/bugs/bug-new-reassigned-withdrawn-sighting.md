# A rescuer stayed assigned to a reassigned and closed finding

**Found by** the third clients tester, a model. One post had a withdrawn and a valid sighting in one finding, and assigned it. Another post had them in two, and reassigned and closed the valid one.

**Cause.** The first assignment still held for the withdrawn sighting. A closure found that sighting only through the briefing, which the reassignment had replaced.

**Fix.** A closure also names each withdrawn finding whose deciding action is one of the closed finding's actions.

The first assignee still kept the card until the closure. A reassignment now first closes the withdrawn finding, which takes one more response.
Naming the sighting in the reassignment was rejected: by the code, its post would then tell the new assignee that it can stop.

**Tests.** In `console`, `TestClosureAfterAReassignmentEndsTheAssignmentOfAWithdrawnSighting` and `TestReassignmentEndsTheAssignmentOfAWithdrawnSighting` each failed before their change.
