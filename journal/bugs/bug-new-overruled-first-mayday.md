# An assignee lost a mayday that both posts showed as assigned

**Found by** seed 1 of the random histories of the second clients tester, a model. An isolated post closed a person's first maydays, while the other post assigned them together with a later one.
The assignment held for the later mayday, but the assignee's page showed nothing.

**Cause.** An assignee that did not receive the maydays keeps the assignment under the first one's ID alone, and the closure won there.

**Fix.** The responsible post then sends an update that names the first mayday for which the assignment holds. The assignee keeps it under that ID too.
Keeping it under every ID was rejected: beyond 50 maydays, a closure no longer names them all.

**Cost.** The assignee has no assignment between the closure and that update.

**Test.** `console.TestAssigneeKeepsAMaydayWhoseFirstMessageAnotherPostClosed` failed before the change.
