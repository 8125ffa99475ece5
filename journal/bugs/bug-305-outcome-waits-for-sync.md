# A failure or refusal waits for a slow disk (open)

**Found by** the field trials, and shown on real processes by the record tester, a model.

**How it shows.** When syncs suddenly take 2 s, a client sees `deadline_exceeded` 2 s after the deadline. When they take 0.4 s, a restarted handheld opens its API after 2.2 s,
and refuses an open job after 3.8 s. The limits are 0.4 s and 2 s.

| Option | Result |
|---|---|
| Show the failure before its sync | Wrong. After a crash the ledger still says `accepted`, and must take a result that a drone has ([bug 116](bug-116-accepted-job-fails-after-restarts.md)). The job would have two outcomes |
| Record at the acceptance that the job fails at its deadline | That is bug 116 again: a handheld that was off at the deadline discards finished results |
| Fail the job earlier, by the time that recent syncs took | Done, up to a tenth of the deadline. It helps on a disk that is always slow, but cannot foresee a stall |
| Refuse an open job at the start, without asking the drones | Wrong after a rollback ([bug 208](bug-208-second-outcome-after-rollback.md)) |
| Show that refusal before its sync | It would save one sync, but the start alone already exceeds 2 s on that disk |

A later measurement with syncs of 0.4 s split the 4.15 s until the refusal into 2.54 s for the start, 1.2 s for the query of tombstones and 0.4 s for the refusal's sync.
The query needs the recovered ledger, so the limit would take a start with at most one sync, and a refusal without one. I did not attempt that change of the store's recovery.

A trace of a start of 2.13 s showed five syncs. Two repair the headers of the newest segment, one makes its last frame durable, one covers the store's directory, and one writes the handheld's profile.
Merging them all into one would still give 0.4 + 1.2 + 0.4 s plus the start of the process, which exceeds 2 s. Without that sync, the node would act on a frame that a power cut can remove, and a shorter query would miss tombstones. So the start is unchanged.

One outcome outranks a time limit, so both delays remain. `job.TestKnownIssueFailureWaitsForASlowSync` and `job.TestKnownIssueRefusalAfterARestartWaitsForASlowDisk` show them.
