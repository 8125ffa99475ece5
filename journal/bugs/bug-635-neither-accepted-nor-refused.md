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

## Later fixes

| It showed as | Cause | Fix |
|---|---|---|
| An overheard upload of over 2 s was admitted beside too slow a link between its drones | That link carries nothing before the upload ends, so the rule made an exception | No exception: the second drone's progress counts, overheard or not. That alone refused long uploads with a good link, so a handheld does not seal one that may be admitted early and needs over 0.4 s of airtime |
| With syncs of 0.4 s, a job that was never sent was refused 2.25 s after a restart | Two syncs of the start, 0.8 s of recovery rounds, and the refusal's sync | That refusal shows after 40 ms without its sync. Every further start would give the same one. The script now measures 1.87 s |

The first costs the mesh a whole copy of such a long upload. Jobs with the standard deadline or `allow_late` are overheard as before.
`TestUnfinishedUploadIsAdmittedOnlyOnTheProgressOfBothCopies` and `TestRefusalOfAnUnsentJobNeedsNoSyncAndOutlastsAnotherCrash` show them.

## What no design removes

**A refusal from a stalled disk can come back as `restarted`.** The cause is known only when the job is refused, and P4 requires the answer before the disk has it. After a crash, the disk may hold any earlier state, so the two
answers agree only if neither has a cause. Withholding it would leave the rescuer without a reason whenever the disk is slow. The state stays `refused`, and `restarted` contradicts no cause.

**On Wi-Fi without coverage, a job that was never sent is refused 9.5 s after a restart.** An independent test of the core found that. Its record equals that of an
[older image](bug-new-refusal-during-channel-scan.md) of a job that has succeeded, and the handheld needs up to 8 s of scanning to learn whether a drone with the tombstone is in range. So it can keep either the 2 s or the single outcome,
and the right answer wins. The job shows `overdue` at its deadline. Refusing at its submission every job without a link would avoid that record, but would also refuse each job that is submitted during a handover.

## Admitted jobs that miss their deadline in a crowd

`wifi-faults.yaml` had 13, 0 and 6 of those, against 0, 1 and 1 at a851817e. The suspect was the later refusal. The test was `wifi-small.yaml` with that scenario's crowd of 400, its crashes and its storm, at 70 jobs a second for 70 s.

| Seed | 5 | 6 | 15 | 16 | 17 | 25 | Sum, of about 29,000 |
|---|---|---|---|---|---|---|---|
| a851817e | 1 | 17 | 1 | 0 | 10 | 5 | 34 |
| 2b3f81e0 | 0 | 8 | 1 | 0 | 11 | 6 | 26 |

**That shows no regression, and clears the suspect.** In twelve runs of d6548b79, only 3 of 54 such jobs had been accepted after 1.6 s, and 28 within 1 s. All but four were in the crowd.
18 had lost the drone that took their upload, and 30 others had a result within 2 s that did not reach their handheld in time. The count thus follows the crowd's access links, which vary widely between seeds. The full scenario was not run again.

## Open

- Those jobs in a crowd. No forecast at their admission can know that their handheld will lose its drone.
- With syncs of over about 0.45 s, the start alone leaves too little of the 2 s.
