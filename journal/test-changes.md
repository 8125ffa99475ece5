# Changed tests, and the third independent check

The release b029730 had loosened tests and picked seeds, which hid real faults. A model that wrote none of the product code since
then has therefore read every change to an existing test or checker rule, and repeated the [independent check](independent-check-field.md).

## Method

The diff against b029730 shows only tests that existed then. A second pass went through each commit for lines whose numbers alone had
changed, and for added waits. That pass found the two clearest relaxations, both in tests that were written and loosened after the release.
A list of test names showed the deletions. Where a test had a seed, other seeds were run.

## Loosened, and restored

| Test or rule | Change | Now |
|---|---|---|
| `TestOverloadedSharedChannelCarriesAdmittedJobs` | Useful airtime from 2/3 to 1/2 (c854b51) | 2/3 |
| `TestTeamWithAnAbsentMemberCannotFillTheOutbox` | It waited 0.5 s before its direct message | No wait, since direct and team messages have separate accounts again |
| The repairs of an outbox record, a stream cursor and a mark page | Deleted, because the store now repairs records | Back. They damage bytes on the disk, and fail when the store's repair is removed |
| `untraceable_keys` in `field_rules.py` | After a rollback without any tombstone, it let a job stay open for ever, and let an `allow_late` job time out | Neither |

## Weaker than in b029730, and kept

| Test or rule | Change | Why it stays |
|---|---|---|
| `checker/rollback.go`, `untraceable_keys`, and four recovery tests that expected `unknown` | After a rollback of the requester's own disk, a job may be decided again: as a timeout after 1 s of asking, or with the result of drones that never learned of a timeout. It used to become `unknown` | The old rule made every ordinary restart lose results ([crash-or-rollback.md](crash-or-rollback.md)), and such a rollback is outside the promises. Two different results, a wrong result and `unknown` are now violations. The checker cannot tell whether a drone with the tombstone was in reach of a timeout; `job.TestStaleLedgerAdoptsItsOutcomeAfterALongAbsence` and the trial `rollback` test that |
| `TestSaturatingMessagesAndBulkShareALink` | Messages get a fifth of a saturated link instead of half, with the same tolerance | A changed weight, not a wider limit ([delay-window.md](delay-window.md)). With 350 messages/s of 6 KB on 10 Mbit/s links, message p99 was 267 ms against the release's 270 |
| The migration of a format 1 inbox | A read during the move may fail, where it returned everything | The error is explicit and ends with the move. A partial read still fails the test |
| `TestLocateGivesNoPositionWithoutGrounds` | The case without a focal length is gone | Such a file now gets a position, and a new test requires that its uncertainty covers every lens |
| `TestOpenedAttachmentGoesFirstAndThenEachPriority` (new since the release) | One custodian instead of several, and a wait | A strict order across custodians that announce at different times is not promised |

## Changed, and as strict

| Test or rule | Verdict |
|---|---|
| `stalled_keys` | Stricter. A refusal could become `unknown`; now only its reason may differ, and only after a stalled disk |
| The trial `full_outbox` sends 306 team messages, not until a refusal | Team messages are no longer refused. The new trial `overfull_outbox` sends 900, and requires that a mayday behind them outlives its sender |
| `TestLagShedsJobsOnlyIfRadiosOrProcessorsAreLoaded` | Its three cases are in `TestOnlySustainedLagUnderLoadRefusesAJob`. The one with busy processors was missing until 2d6a244 |
| `TestJobsAndKeysOutlastManyLaterJobs` | It waits for the report's delivery before it goes on, and lost no assertion |
| The overload trials' seeds | 1 to 3 and the four that failed, instead of three that passed |
| Detector: `TestStreamedPartsMergeToTheWholeScan` | It ignores the ratings of candidates that a better one suppresses. The merged detections must still be equal |
| Detector: the share of work after the last row, and `verifierLagRows` | The exact figure of the new network, and a constant that makes the work model slower, not faster |
| P5 by the scheduled rate; leases of at most 400 ms; the limits of backlogs, links, prediction, flood repair and custody | Stricter, or restored to ac29d00 |
| The tests of bbolt, of implicit read marks, of GeoJSON, photos and CASEVAC text, and of "Show earlier reports" | Replaced together with their mechanisms |
