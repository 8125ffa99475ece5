# Hand-overs restarted a running command until its job failed

**Found by** a tester of the fixes, a model. On two idle drones, a command of 2 s started up to four times and missed its deadline of 3 s.

**Cause.** Since [an earlier fix](bug-304-job-neither-accepted-nor-refused.md), the remaining time of a command grows with its overrun, so that new jobs avoid its drone.
The holder also put that guess into its renewals. The standby compared it with its own estimate, which was just as much too short, and claimed the job. The hand-over killed the command.

**Fix.** A holder offers no hand-over of a command that it has started, and ignores a claim that crossed the start. The guess still diverts new jobs.
A job that has crashed on the holder can still be claimed, because that claim does not depend on a prediction.

**Tests.** `job.TestCommandThatExceedsItsEstimateRunsOnce` and `TestClaimThatArrivesAfterTheStartOfACommandIsIgnored` fail without the fix.

**Cost.** A command that is slow on only one drone stays there until it ends or times out.
