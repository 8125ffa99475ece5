# A withdrawn sighting kept a closed finding open

**Found by** the final tester, a model. One post had a withdrawn and a valid sighting in one finding, and assigned it. Another post had them separately, and closed the valid one.
The first post and the assignee kept the assignment.

**Cause.** Each message has the status of the highest action that names it, and the closure did not name the withdrawn sighting.

**Fix.** A closure also names the withdrawn findings that the assignment named. An action without an assignee no longer counts for a withdrawn sighting once the finding has a higher one.
Ignoring withdrawn sightings alone would not do, because the assignee may never get the withdrawal.

**Cost.** The withdrawn finding also shows the closure.

**Test.** `console.TestClosureEndsAFindingThatAnotherPostGroupedWithAWithdrawnSighting` failed before the change.
