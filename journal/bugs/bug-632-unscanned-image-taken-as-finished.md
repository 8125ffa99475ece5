# 632: `submit` took an image as finished that was never scanned or reported

Found by independent tests of the connectors, of scans and of restores.

| It showed as | Cause |
|---|---|
| After one stalled upload or one rejected flag, no later `--watch` scanned the image | The journal took every 4xx answer and every failed job for the file's outcome. A timeout of the body was a 400 |
| After a restore, `--watch` skipped the images whose jobs and unsent reports were gone | It asked the handheld only for the journal's first job |
| After `--no-report`, the same key printed people and reported none | `report` was no part of a request's identity |
| A resumed `submit` returned an old failure for ever, and hid an unsent report | It retried only refusals, and checked only its last result's report |

## The fix

Invariant: an image is finished only if the handheld has its result, in a job that reports it, or if its content is unusable (`batch/finished.go`).

- Content is unusable if it is empty, too large, or fails a built-in scan and does not decode on the client either. `--watch` retries any other failure in the same run and in the next, and names it in its exit status. Failures in journals of earlier releases count as unfinished.
- `--watch` compares its journal with the handheld's jobs at its start, and whenever the newest job of one of the handheld's runs is missing, which it checks every 3 s. A video needs a job for each frame.
- The handheld refuses a request for a report that repeats a job, a retry or a video without one. `submit` and uploaded videos then use a second key.
- The keys of `--watch` no longer cover `--deadline` and `--urgent`, so changed flags cause no second report. The earlier keys are still looked up.
- A keyed `submit` retries each job that an earlier command has left without a result, whatever `--retries` is. It tells those by the ledger's sequence numbers, not by a clock.

Making the report due on the repeated request would spare the second scan. It needs a further durable flag, the submitter's position and the searched ground of the first request, so the refusal won.

## Cost

A keyed command makes one more request, and a starting `--watch` lists the handheld's jobs once. A preview and its real run scan an image twice.

## Tests

The seeded `TestSubmitHistoryEndsWithOneReportForEachImage` and `TestWatchHistoryEndsWithOneReportForEachImage` (rejections, restarts, restores, changed flags, interruptions), the other tests of
`submit_history_test.go`, `TestFailureThatAnEarlierReleaseRecordedIsNotFinished` and `TestStalledBodyIsNoErrorOfItsContent`. The helper `watchUntil` now accepts an exit status that names a file whose line had an error.

## Open

- A drone's camera does not submit an image again whose job has failed with `executor_crashed`. It raises a fault that names the image for an hour.
- A running `--watch --no-wait` notices a later failure only for its newest job. The next run notices all.
