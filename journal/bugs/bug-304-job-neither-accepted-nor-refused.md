# A job was neither accepted nor refused, or was admitted without a chance

**Found by** the record tester and the jobs tester, both models. The last row was known from reading the code.

| How it showed | Cause | Fix |
|---|---|---|
| With one drone's disk stalled, a job stayed pending for its whole deadline of 15 s | The last forecast admitted a job that was not on two drones, and counted a silent drone as 6.4 s | Only a long transfer that still advances is admitted before it is stored |
| A command of 20 s made accepted scans fail beside two idle drones | An execution that had overrun its estimate seemed to have no work left | Its remaining time grows with the overrun, up to its timeout |
| A command that was slower than its deadline was admitted every time | Only successes gave a sample | Stopped and timed-out commands give one too |
| A pause could count twice in a job's age | It fell between the reading of the clock and that of the socket's idle time | An interrupted reading is repeated |

The checker had passed a job that failed at its deadline without ever being accepted. That is now a violation of P4, except for a deadline above 3 s and a fault that could have ended a long upload.

**Two of these fixes caused new bugs**, which a second tester found.

- An input that had reached both drones and awaited a sync of 300 ms counted as stalled, so sizes from 475 to 650 KB were refused despite a deadline of 60 s. A sync that is not overdue now counts as progress.
- One input that hung a command made the drone refuse that kind for 121 s. Unfinished commands now count only once there are three in two minutes.

**The first of those corrections reopened the bug**, as the tester of the late fixes, a model, found. Jobs that were submitted 2 to 6 s into a drone's disk stall stayed pending for their deadline of 30 s.
The expected sync time was the age of the stall, so the hung sync was not overdue. The earlier test had started the stall together with the job.
A sync now counts as progress only if the disk's delay has grown by at most half of the time for which the drone has had the job.

The second tester of the core, a model, found two more ways to stay pending.

| How it showed | Cause | Fix | Test in `job` |
|---|---|---|---|
| A job at the start of a second disk stall was admitted | The first stall had raised the mean sync time to 2 s | The mean exceeds the faster of the last two commits by at most 250 ms | `TestJobSubmittedAtTheStartOfASecondDiskStallIsRefused` |
| An `allow_late` job had one copy for 150 s beside an idle pair | Its drone claimed that it could finish while it had any neighbor, even one that refused | That claim ends about 3 s after the input last moved | `TestLateJobIsPlacedAgainIfTheOnlyNeighborOfItsDroneRefusesIt` |

[Another entry](bug-304-surge-with-stalls.md) has the misses of the field trials.

**Cost.** The first three jobs of a command that is too slow still fail at their deadline, and three hung inputs still cause refusals for up to two minutes.

**Tests.** These fail without the fixes: `job.TestJobThatGetsNoSecondCopyIsRefusedWhateverItsDeadline`, `job.TestJobWithALongDeadlineWaitsForAnExpectedSync`,
`job.TestJobSubmittedDuringADiskStallIsRefused`, `executor.TestCommandThatOverrunsItsEstimateCountsAsLongWork`, `executor.TestOnlyRepeatedTimeoutsRaiseTheEstimateOfACommand`, `httpserver.TestPauseBeforeTheSocketQueryIsNotCountedTwice`
and the new cases of `checker.TestCheckFindsEachViolation`.
