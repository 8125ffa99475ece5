# A restored handheld got a second outcome although the tombstones were reachable

**Found by** the simulator's fault trials, and shown on real processes by the record tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| 10 of 10 jobs ran again, with other results | The handheld asked only the drones in range and those in its old record | It floods one query for all its open jobs |
| An outage of 950 ms turned successes into `deadline_exceeded` | The recovery ended after 1.2 s, whether or not a drone had answered | An accepted job waits for 10 s while there is coverage and no drone answers for it |

The checker had excused any timeout after a rollback, and any second result from drones without a tombstone. It now excuses neither if a running drone
had synced a tombstone before the restart. Only the simulator, which samples the links, can also excuse a drone that was out of reach.
Seeds 9100000 to 9101499 pass with that rule.

**Cost.** Each restart with open jobs floods a few queries. An overdue job whose drones are both gone fails 10 s after the restart instead of within 2 s, because one outcome
outranks the time limit (`job.TestKnownIssueRestartedHandheldWaitsForUnreachableDrones`). If both drones are lost between the announcement of a large tombstone and its fetch,
the job stays `recovering` until the next restart.

**Tests.** `job.TestRollbackFindsTheTombstoneOfAJobThatItsDiskNeverPlaced`, `job.TestRollbackWaitsForTombstonesBehindAnOutage` and the new cases of
`checker.TestCheckFindsEachViolation` fail without the changes.
