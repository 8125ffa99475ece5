# Waiting jobs starved messages, and a split pair never finished its job

**Found by** the core tester, a model. Its scripts were not kept, so each case was reproduced as a test from its description.

| How it showed | Cause | Fix | Test in `job` |
|---|---|---|---|
| After a partition, two pairs of drones took a job over from each other for ever | A standby whose partner is not the holder waits only while the requester answers, and the requester did not answer a drone of the accepted pair | The standby's report says that its holder is elsewhere, and gets an answer | `TestPairsOfAHealedPartitionDoNotTakeOverFromEachOther` |
| Many waiting jobs kept a handheld from repeating its messages | Both spent one retry budget | `allow_late` jobs, and those older than 3.2 s, have a budget of their own | `TestWaitingJobsLeaveTheRetryBudgetToMessages` |
| Results for absent requesters kept a drone from delivering stored messages | The same, on the drone | Also, an absent requester gets one report in 3 s for all its jobs | `TestResultsOfAnAbsentRequesterCostFewReports` |
| A job got `unknown_kind` although a drone in range could place it | Every round asked the same best four drones | Drones that cannot take the job rank last, and the refusal waits until all have been asked | `TestJobFindsItsKindBeyondTheBestDrones` |

Each test fails without its fix.

**Cost.** Without successes, a node can make half as many retries again, because it has three budgets instead of two.
