# Feasible jobs were refused or dropped

**Found by** the jobs tester and the record tester, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Waiting `allow_late` jobs failed with `unknown_kind` while one drone restarted | Earlier refusals for overload counted toward the three rounds | Once the kind may exist, the job outlasts its absence for an hour | `job.TestWaitingJobOutlastsTheAbsenceOfItsKindForAnHour` |
| During an upload of 13.5 MiB, urgent scans got `store_full` | All jobs of a handheld shared the quota of one sender and recipient, 12 MiB | That quota does not apply to jobs, and deferred jobs leave room | `job.TestLargeLateJobLeavesRoomForOtherJobsOfItsHandheld` |
| 2,500 urgent late jobs caused over 5,000 takeovers | Urgent jobs were exempt from the limit of a drone's queue | Their limit is 80 instead of 64 | `job.TestUrgentLateJobsWaitOnTheHandheldToo` |
| After a pause, the key of a succeeded job got the status 429 | The age limit came before the lookup of the key | The key is looked up before that answer, from 1.4 s on | `api.TestRepeatedKeyGetsItsJobHoweverOldTheRequestIs` |
| A command's error lost its last bytes | The text was cut after it was quoted | The limit holds the longest quoted text | `job.TestDetailKeepsTheEndOfAQuotedStandardError` |
| A command's environment had `PWD` | The shell that sets its limits added it | It is unset | `external.TestEnvironmentHasOnlyTheDocumentedVariables` |

**The second fix caused a new bug.** Another tester queued 38 MB of urgent jobs, which then filled the handheld's quotas as a sender and as a recipient, so that its messages stayed `queued`.
Jobs now have accounts of their own (`job.TestJobsOfAHandheldLeaveItsMessagesTheirQuota`).

Each test fails without its fix.

**Cost.** A waiting job with a mistyped kind can stay open for an hour. One handheld's jobs can take half of a drone's ordinary capacity.
