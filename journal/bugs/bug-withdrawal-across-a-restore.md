# After a restore, a withdrawal and a repeated scan did not meet

**Found by** an independent test of the clients and connectors.

**How it showed.** The backup preceded a scan. After the restore, `--watch` reported a withdrawn image again. And `withdraw` of a batch that was submitted again left its finding open.

**Cause.** A withdrawal names a job, and the handheld looked for jobs only in its ledger. The caught-up mission log had the lost job's sighting and withdrawal.

**Fix.** A restored handheld reads its own sightings of earlier runs from the log, and keeps those whose jobs its ledger lacks. A withdrawal also ends those of its batch, or of its image.
A new job sends no report if such a sighting was withdrawn and has the same image, kind, person and batch and no fewer people. That holds only for the images of `--watch`, and for a video with a key and its default batch.
It costs a restored handheld one pass over its own events for each withdrawal, and one for its reports after the catch-up. That was not timed.

**Tests.** `TestWithdrawalAfterARestoreEndsTheReportOfTheLostJob`, `TestOnlyTheRepetitionOfALostJobKeepsItsWithdrawal`.

## What a test of this fix found

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A new `submit --batch card-1` without a key printed a survivor and sent no report. The first fix caused that | Any job of a withdrawn batch counted as a repetition | A user's own label no longer counts | `TestNewScanInAWithdrawnBatchIsReportedAfterARestore`, `TestFrameOfAKeyedVideoKeepsItsWithdrawalAfterARestore` |
| A `--watch` that ran through the restore reported the image again if the post answered 5 s late | It scans within seconds of the start | Such reports wait for the catch-up, for 10 s from the first of them at most | `TestWatchedImageKeepsItsWithdrawalIfItsScanPrecedesTheCatchUp` |
| It still did in most runs | The log writes its events lazily, and the handheld remembered an empty list from just after the catch-up | It flushes the log before it reads it | Only real processes showed it: 5 of 7 runs failed before, and none of 11 after |

**Cost.** A new person whom `--watch` finds in the first seconds after a restore is reported up to 10 s later.

**Open.** With no post in reach for 10 s, `--watch` reports the false alarm again. A longer wait would hold back new survivors for as long as the outage lasts. A withdrawal before the catch-up must be repeated, and a handheld with an empty disk instead of a backup does neither.
A resumed `submit` of images, or a video with `--batch`, reports it again too (`TestKnownIssueResumedScanReportsAWithdrawnImageAfterARestore`). The log lacks the lost job's key, and going by the batch instead hid a person.
