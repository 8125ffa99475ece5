# 635: A job was neither accepted nor refused within 2 s

Found by two independent tests of recorded histories, and once in a benchmark on real processes.

| It showed as | Cause | Fix |
|---|---|---|
| With 40 to 60 kbit/s between its drones, a job with a deadline of 10 s stayed `pending` and failed | A drone called every incomplete copy "arriving". Its forecast bounds the effect of a pause by the job's age, so it said about 2 s | The second drone calls its copy arriving only if the rate so far meets the deadline. The requester admits no complete upload without that |
| The same while the upload itself was unfinished | A late second copy could also mean a stalled upload, so the requester ignored it | The first drone now answers by its measured rate too. If it is in time and the second is not, the mesh is the cause |
| A stored job was admitted by the last forecast, stayed `pending`, and failed | Only the next report accepted it | The admission accepts it |

No packet has changed. A drone of an earlier release gives the old answer. If only the first drone does, a stalled upload is refused instead of admitted.

## Wrong guesses

Withholding the forecast of a slow copy, and applying the rule during the upload, both refused uploads that were only stalled themselves (`TestAdmittedLongUploadIsNeverRefused`).
The requester's own count of unacknowledged bytes is zero when all of them were lost, so it cannot tell those cases apart.

## Tests

`TestJobWhoseSecondCopyIsTooSlowIsRefusedWithinTwoSeconds`, `TestLongUploadWithTooSlowASecondCopyIsRefusedWithinTwoSeconds`, `TestStoredJobThatTheLastForecastAdmitsIsAccepted`.

## Open

- An overheard upload that lasts over 2 s is admitted even if the link between its drones is too slow. That link carries nothing before the upload ends, so nothing measures it.
- With syncs of 0.4 s, a start takes four syncs in a row and 0.8 s of recovery rounds, so a refusal after a restart comes after over 3 s. Not attempted.
- A refusal that a client saw while the disk was stalled can come back as `restarted` after a crash, because its cause never reached the disk.
