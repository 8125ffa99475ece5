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
| `TestSaturatingSendersLeaveCapacityForTheirNeighbor` | From 12 cameras to 4 (d420eb6). With 12, the neighbor's job was refused | 4, 12 and 24, after a fix to admission |
| The migration of a format 1 inbox | A read during the move could fail | It must return everything, since the move now happens at the start |
| The revival of an idle link | Tested only with loss, and in 5 s instead of 1.2 s | Also without loss |
| `TestTeamWithAnAbsentMemberCannotFillTheOutbox` | It waited 0.5 s before its direct message | No wait, since direct and team messages have separate accounts again |
| The repairs of an outbox record, a stream cursor and a mark page | Deleted, because the store now repairs records | Back. They damage bytes on the disk, and fail when the store's repair is removed |
| `untraceable_keys` in `field_rules.py` | After a rollback without any tombstone, it let a job stay open for ever, and let an `allow_late` job time out | Neither |

## Weaker than in b029730, and kept

| Test or rule | Change | Why it stays |
|---|---|---|
| `checker/rollback.go`, `untraceable_keys`, and four recovery tests that expected `unknown` | After a rollback of the requester's own disk, a job may be decided again: as a timeout after 1 s of asking, or with the result of drones that never learned of a timeout. It used to become `unknown` | The old rule made every ordinary restart lose results ([crash-or-rollback.md](crash-or-rollback.md)), and such a rollback is outside the promises. Two different results, a wrong result and `unknown` are now violations. The checker cannot tell whether a drone with the tombstone was in reach of a timeout; `job.TestStaleLedgerAdoptsItsOutcomeAfterALongAbsence` and the trial `rollback` test that |
| `TestSaturatingMessagesAndBulkShareALink` (restored in 2b8ae67) | Messages get a fifth of a saturated link instead of half, with the same tolerance | A changed weight, not a wider limit ([delay-window.md](delay-window.md)). With 350 messages/s of 6 KB on 10 Mbit/s links, message p99 was 267 ms against the release's 270 |
| `TestLocateGivesNoPositionWithoutGrounds` | The case without a focal length is gone | Such a file now gets a position, and a new test requires that its uncertainty covers every lens |
| `TestOpenedAttachmentGoesFirstAndThenEachPriority` (new since the release, and restored in af929a3) | One custodian instead of several, and a wait | A strict order across custodians that announce at different times is not promised |

## Changed, and as strict

| Test or rule | Verdict |
|---|---|
| `api.TestRefusalNeedsNoEventLoop` expects the code `overloaded`, not `too_many_jobs` | Follows the changed code; the status 429 and all else are the same |
| `stalled_keys` | Stricter. A refusal could become `unknown`; now only its reason may differ, and only after a stalled disk |
| The trial `full_outbox` sends 306 team messages, not until a refusal | Team messages are no longer refused. The new trial `overfull_outbox` sends 900, and requires that a mayday behind them outlives its sender |
| `TestLagShedsJobsOnlyIfRadiosOrProcessorsAreLoaded` | Its three cases are in `TestOnlySustainedLagUnderLoadRefusesAJob`. Two of them were missing for a while, until 2d6a244 and 62568ce |
| `TestJobsAndKeysOutlastManyLaterJobs` | It waits for the report's delivery before it goes on, and lost no assertion |
| The overload trials' seeds | 1 to 3 and the four that failed, instead of three that passed. Those three still pass |
| Detector: `TestStreamedPartsMergeToTheWholeScan` | It ignores the ratings of candidates that a better one suppresses. The merged detections must still be equal |
| Detector: the share of work after the last row, and `verifierLagRows` | The exact figure of the new network, and a constant that makes the work model slower, not faster |
| P5 by the scheduled rate; leases of at most 400 ms; the limits of backlogs, links, prediction, flood repair and custody | Stricter, or restored to ac29d00 |
| The tests of bbolt, of implicit read marks, of GeoJSON, photos and CASEVAC text, and of "Show earlier reports" | Replaced together with their mechanisms |
| Setup of `TestModifiedPacketsAreRejected`, `TestWriteIsReportedAfterTheModelledSync`, the camera's catch-up test and the test of a missing base scenario | The assertions are unchanged |
| `checker/rollback.go` reads `tombstoned` records instead of inferring a tombstone from a release | Accepted, although not as strict in every case. The rule now trusts the drone's own record, so a drone that stored no tombstone at all would pass it; the mutation `no-tombstone` shows that a named test catches that. Stricter: a synced tombstone now counts after its drone's restart, and a second result needs a further completed execution. Newly accepted: a release that stored no tombstone, a result that waited without any further audit record, and `executor_crashed` after a result if the log shows four crashed executions. Each needs a rollback, and no tombstone on any drone that has the job ([reasons](hundred-thousand-trials.md#an-exact-rule-for-tombstones)) |
| The tests of the message throttle's controller | Replaced with it, by a test of the guaranteed rates. Accepted |
| The tests of the marks' slots, and `TestMostRecentMarksAreKeptAcrossRestarts` | The table is now set-associative and twice as large. The test compares every stream exactly with a model of that table. It no longer requires all of the latest 65,536 streams, but 99.9% of them. A stream can no longer be in two pages, so that case moved to the test of the conversion. Accepted as slightly weaker: a mark matters only when a recipient's disk and the sender are both lost, and the table keeps more of them in all |
| `TestFullMarkTableTakesLessThan48BytesPerMark` | It fills the new table, with the same limit for each mark. That table has twice as many marks, so the total may be twice as large |
| `TestOpenedAttachmentGoesFirstAndThenEachPriority` | Restored to its first form, without the wait and the fixed custodian. Its sender then happens to use one pair, so the new `TestPrioritiesHoldAcrossCustodiansAfterALongAbsence` requires the strict order with three custodians, which the router tells of the return |
| `send_team_backlog` of the field trials | Restored: no team message may be refused |
| `custody.TestCopyWithARefusedPieceIsWrittenWholeOrNotReported`, now `…IsNotReportedAndIsSentAgain` | An early refusal of a piece now fails the copy like a late one, so both cases expect exactly one write failure. Both still require the whole body after a power cut. Accepted as equally strict |
| `predict.TestGapsInTheBeaconsOfAStrongLinkAreLearnedAsOutages` | The test was wrong: its tolerance was 2.2 standard deviations of its own Poisson count, and its outages began exactly at beacons, which made 9% more of them visible. Outages now begin at any time. On each of 40 seeds the estimate must be within the same 0.002 of the outages that occurred, and the mean within 0.0005 of the rate. `TestFilterLearnsTheChannel` keeps its limits and runs on 40 seeds. Both fail with the earlier predictor. Accepted as stricter |
| `route.TestQualityPreservesSurvival`; the row `scope_hops` of `TestTuningOutOfRangeIsRefusedAndNamed` | Deleted with the quality byte and the gossip priorities ([route-ablation.md](route-ablation.md)). Accepted |
| `route.TestCrowdLargerThanOneBeaconIsAdvertised` | The lists of handhelds are gone. It is now `…IsReached`, and requires a delivery to each of the same 300. Accepted as stricter |
| `TestRenewalThatCrossesAClaimDoesNotWithdrawIt` and `TestSlowLinkHandsOverOnlyAJobThatWouldBeLate` | Accepted, since both tested only internal state. Replaced with their mechanisms (a claim timer, a round-trip limit) by `TestClaimReservesTheStandbysTimeUntilItIsWithdrawn` and `TestSlowLinkNeedsAGreaterGainForAHandOver` ([reasons](one-work-division.md)) |
| The simulator fixture's `startJob`; the checker's paid share of a split | Accepted. The fixture takes the holder from its `holding` record, because the standby now starts first. The checker requires that completed parts cover every column, instead of adding up halves, which is stricter |

## Every changed limit since 7d10bdd

Some verdicts of the table above came in the same commit as their change (11152f4, acc8e50, 9e31b45, 744cb46, d567080). A model that wrote none of
that code therefore read the whole diff of the tests from 7d10bdd again. These are all of its changed limits, workloads and seeds. Renames and new tests are left out.

| Test or rule | Change | Verdict |
|---|---|---|
| `link.TestSaturatingMessagesAndBulkShareALink` | Messages get half of a link again, instead of a fifth | Restored |
| `attachment.TestOpenedAttachmentGoesFirstAndThenEachPriority` | No wait, and no fixed custodian | Restored |
| `send_team_backlog` of the field trials | No retry of a refused team message for 10 s | Restored |
| `predict.TestFilterLearnsTheChannel`, `TestGapsInTheBeaconsOfAStrongLinkAreLearnedAsOutages` | 40 seeds instead of 1. The tolerance of 0.002 applies to the outages that occurred, and a new one of 0.0005 to the mean | Stricter |
| `route.TestCrowdLargerThanOneBeaconIsReached` | 300 deliveries instead of 300 adverts | Stricter |
| The checker's paid share; `P2-executed` | The parts must cover every column, and have the same edge | Stricter |
| `custody.TestCopyWithARefusedPieceIsNotReportedAndIsSentAgain` | One write failure in both cases, instead of none after an early refusal | As strict |
| `api.TestRefusalNeedsNoEventLoop`; the simulator's `startJob` | The code `overloaded`; the holder comes from its `holding` record | As strict |
| The two hand-over tests of `job`; the two throttle tests of `message` | Replaced with their mechanisms | As strict. The new throttle test measures rates, where the old ones read the controller's state |
| `route.TestQualityPreservesSurvival`, the row `scope_hops`, `message.TestStreamInTwoPagesKeepsItsHigherMark` | Deleted with their mechanisms | Accepted. The last case is now in the test of the conversion |
| `message.TestMostRecentMarksAreKeptAcrossRestarts` | Up to 64 of the latest 65,536 marks may be lost, instead of none | **Weaker**, and accepted: a mark matters only after two handhelds are lost, and the table keeps twice as many |
| `message.TestFullMarkTableTakesLessThan48BytesPerMark` | The total limit is 6 MiB instead of 3, with the same limit for each mark | **Weaker** in the total, and accepted |
| `checker/rollback.go` | It reads `tombstoned` records, and accepts three more cases without one | **Weaker** in those cases and stricter in two. Accepted, since each needs a rollback of the requester's disk |

## Changes from 98137a7 to f40269e

No limit, workload, seed or checker rule was loosened. `test/` and `internal/testbed/evidence` are unchanged, and no test was deleted.

| Test or rule | Change | Verdict |
|---|---|---|
| `custody.TestLateHandOverFromThePartnersPreviousIncarnationKeepsTheCopy` | Its notice has the new `recipient` field, with the current incarnation | As strict. The sender's incarnation is still the only reason to ignore it |
| The console's fixture and recovery tests; `simulator/overload_test.go` | Renamed helpers | As strict |
| The mutation `finished-job-taken-back` | It follows the moved tombstone check | Still caught, by `job.TestStandbyOfANewAttemptShowsItsTombstone` |
| Seven new tests | | The two in `job` each fail without their fix. The other five were only read |

## Changes from eeee1f4 to d5e4089

No limit, rate, duration or checker rule was loosened, and no test was deleted.

| Test or rule | Change | Verdict |
|---|---|---|
| `sandbox.TestChildHasItsParentsPriorityAndEndsWithIt` | It expects the parent's priority, where it expected niceness 5 | As strict for the new design: still an exact equality, which the old code fails. The lower priority of scans is no longer a property of the product; [its cost](scan-isolation.md#the-scans-priority) falls on ordinary messages |
| `httpserver.TestArrivalTimeIncludesTheWaitForTheServerAndNotForTheClient` | The handler also sleeps for 0.6 s after its last read | Stricter. The permitted range is unchanged, and the old code fails. It does not cover a pause within `Connection.Read` |
| The core of a pinned field trial | It follows from the trial's index, where it was random | As strict: a trial's nodes and busy loops still share one core. The six pinned trials get distinct cores on 32 cores, but not on every count: with 18, `starvation` and `saturated_processor` get the same one. Each makes one random draw fewer, so **a seed gives these six another sequence of jobs and stalls than before** |
| `job.TestStaleLedgerWithManyOpenJobsAdoptsTheirOutcomesAfterALostQuery` | New | It fails without its fix |

## Changes from f086509 to 52db9ed

A model that wrote none of these changes read the diff of every test and checker file that f086509 has, and each later commit's removed assertions, waits and seeds.

| Test or rule | Change | Verdict |
|---|---|---|
| `P3-no-gap` of the independent check | 046610a excused a gap behind any rejected message, without a test | **Weaker**, and narrowed. A drone's copy shows that the disk had accepted the message, so it is no longer excused. Three doctored records cover the rule |
| `autopilot.TestSlowRoundTripKeepsThePoseOfTimelyTelemetry` | A symmetric congestion may count twice as long, and the congested uplink became a known issue | **Weaker**, since [its fix was undone](bugs/bug-new-slew-hides-congestion.md). The first limit is back, as `TestKnownIssueCongestedUplinkWidensTheUncertainty` |
| The known issue's overload seed 18011 | Replaced by 52042 when it passed | It is now in `TestRandomOverloadTrials` |
| `job.TestRollbackOfAPendingLateJobWaitsForPausedDrones` | A pause of 4 s instead of 6 s | **Weaker**. The known issue `RestoredJobIsDecidedAgain…` keeps the 6 s |
| `api.TestRefusalNeedsNoDisk` | The disk stalls only after the job's first sync | As strict, together with `TestRefusalOnAStalledDiskCreatesNoJob`, which requires the status 429 for the earlier stall |
| `api.TestSlowImageHoldsUpNoOtherRequest` | It repeats a request after the status 429 | As strict, together with [two tests on virtual time](bugs/bug-136-tests-fail-on-busy-host.md) |
| `message.TestSenderThatLearnsOfCustodyAfterARestartStillCollectsTheReceipt` | It waits for four syncs | As strict, because `stored` is now shown only once it is synced |
| `camera.TestImageGetsThePoseOfItsExposure`; the gimbal test of `autopilot` | The mount, and no longer a heard gimbal, says whether a camera is fixed | As strict. A silent gimbal still gives no pose |
| The three tests that hide a device's key | They skip on a system without namespaces | Accepted. The node logs a warning there, and the manual states that limit |
| The marks, the open deliveries, a mayday's repeat, the mutations, `checker/rollback.go` and `field_rules.py` | | Stricter |

## Five files that the first reading left out

A further model read the whole diff from b029730 to 7d10bdd of these tests.

| File | Verdict |
|---|---|
| `console/incident_test.go`, `console/action_test.go` | As strict. Helpers were renamed, and two assertions now wait, because the log is written outside the event loop. A closed incident keeps its assignee, and a phone's name has its handheld, as U6 and U10 ask. The failed write now also requires that the inbox keeps the mayday |
| `store/recovery_test.go` | Stricter. A damaged value or directory must be repaired where it used to be lost, and a lost value must be reported. The fuzz test accepts that report where the record used to be skipped |
| `host/archive_test.go` | Deleted with bbolt. `store.TestFaultsOfRealFilesCostOnlyTheDamagedRecords` and `TestLossOfEveryFileIsNamed` cover both of its cases |
| `job/recovery_test.go` | Weaker in the four cases of `unknown` that are listed above. Not listed before: two assertions of the handheld's `recovering` flag were dropped, and no test replaced them; the field trial `full_offline` now has them. One more became an assertion of the state `accepted`, since a recovery now ends after 1.2 s. Every time limit is unchanged |

## Changed by the reviewer

| Test or rule | Change | Reason |
|---|---|---|
| The checker's P2 rule (ecd4acd) | After a further rollback, a job may return to its first outcome, byte for byte | Three trials had a result, a timeout after a rollback, and the same result from its tombstone after the next. That is the required behavior. A second model checked the change |
| `P2-executed` of `job_rules.py` | The two parts of a split must have the same edge | Stricter. Parts are no longer always halves |
| `P3-*` of `field_rules.py`, and the trial `lagging_team_mate` | A mayday may also arrive as one repeat, ahead of earlier messages. The trial requires that the repeat is stored within 3 s, where it first required the original within 37 s | The original cannot be stored before 43 MB that the drones do not take. The repeat must match a mayday that was sent to that person, comes at most once, keeps its order among the repeats, and does not excuse a missing original; each has a doctored record. The final state of the incident log was right in all 202 interleavings of up to four maydays and cancellations with their repeats |
| The trials `absent_team_mate` and `overfull_outbox` (since restored) | A team message may be refused for up to 10 s, and every one must then be accepted | The client sent 23 Mbit/s and the present team mate fell behind, so a refusal was right. A second reader agreed: a refusal that the absent team mate causes never ends, and still fails. One that ends within 10 s would now pass |

## Faults found

| Fault | Found by | Now |
|---|---|---|
| New writes used up a full log's reserve while compaction moved wholly live segments, and nothing was committed again | A test with long-lived inputs on a full disk | Fixed |
| The log's spare segments kept the space that the archive needed, so "nearly full" never ended | The new trial `full_offline` | Fixed |
| A change deleted intact copies at the start without asking the partner. One damaged record on each drone lost 6 of 12 stored messages | Reading 7c91859 | Fixed in c64650d |
| A mayday overtook its sender's backlog after 20 s | Reading b67c2cf | Reverted, because P3 prefers delay to disorder |
| A delayed report ended a recovery's queries to a drone with the tombstone, so a rollback turned a failure into a success | Trial 82158. The first guess was that the checker needed another allowance | Fixed; the checker is unchanged |
| Admission on shared channels refused 6 to 18% of small or large jobs that the release had finished | Other sizes and deadlines | Fixed |
| A throttle took message p99 from 0.13 to 8 or 12 s without an overload | Six senders of 83 messages/s | Fixed |
| Four of 26 new removed safeguards survived: a refused inbox write, an unreadable backlog, a refused attachment write, and a queued attachment's eviction | `tools/mutate` | Each has a test |

The removal of the write-once check survived too, but only because the mutation missed a fourth, redundant guard. I first blamed the timing of its test.

## Other loads

Twenty simulated loads on 12 to 20 drones, for 25 s each, compared dcb0a68 with b029730: inputs of 20 KB to 4 MB, deadlines of 0.7 to 40 s,
links of 2 Mbit/s or 90 ms or 12% loss, crowds, faults and shared channels. With one seed, the median job was faster in 18. What is worse:

| Load | b029730 | dcb0a68 |
|---|---|---|
| Message p99 on two lightly loaded shared channels, three loads | 103 to 156 ms | 234 to 276 ms |
| Refused of 126 feasible jobs of 1.5 and 4 MB with a deadline of 15 s | 0 | 1. On earlier commits, about 1% on each of several seeds |
| Job p99 with mixed sizes and urgent jobs | 2.7 s | 3.1 s, and one refusal |
| Message p99 under kills, pauses and a storm | 1.5 s | 1.7 s |

## Final runs

The host had 32 cores and was shared. The detector's weights changed after dcb0a68, and two protocol fixes (65232ea, 92a93c3) followed 32c7f94.

| Check | Commit | Size | Result |
|---|---|---|---|
| `field --seed 183` | 8ed6947 | 32 trials: 9,121 jobs, 53,414 deliveries, 2,670 pictures | Pass |
| `field --seed 184` | dcb0a68 | 32 trials: 9,779 jobs, 54,519 deliveries, 2,818 pictures | Pass |
| `field --seed 185` | 32c7f94 | 32 trials: 9,117 jobs, 53,864 deliveries, 2,702 pictures | Pass |
| `field --seed 186` | 9a47236 | 32 trials: 9,358 jobs, 53,538 deliveries, 2,750 pictures | Pass |
| `record` | 9a47236 | 714 jobs, 4,807 messages, a recorder lag of 8 ms | Pass |
| Fault trials 700000 to 700999 | 9a47236 | 38,113 jobs, 200,663 messages | Pass |
| `record` | dcb0a68 | 712 jobs, 4,801 messages, a recorder lag of 9 ms | Pass |
| `bench` with `scenario.yaml` | dcb0a68 | 2,042 jobs, 38,300 messages | Pass |
| `tools/mutate` | 8ed6947, and the corrected write-once mutation on 32c7f94 | 34 safeguards | All caught |
| Fault trials 600000 to 605999 | 32c7f94 | 234,606 jobs, 1,159,651 messages | Pass |
| Overload trials 7301 to 7324 | 32c7f94 | 28,648 jobs | Pass |
| The link's tests with seeds 2 to 13 | dcb0a68 | | **Seeds 4, 12 and 13 fail** the limits after a step in rate or delay, and 12 also those of an unknown radio's capacity |

Before that, seed 181 of `field` failed `full_offline`, seed 182 failed `overfull_outbox`, and one `record` was invalid with a lag of 166 ms.

## Runs on f40269e

**`field` fails, and `record` and `bench` pass.** No run had a wrong result, a second outcome, or a lost, repeated or reordered message.
The runs used 26 cores of a shared host, one after another. Deliveries count each recipient of a message that had to arrive.

| Check | Seed | Jobs | Refusals | Deliveries | Verdict |
|---|---|---|---|---|---|
| `field --parallel 5`, 39 trials | 16101 | 18,821 | 11,732 | 59,624 | **Fail**: `saturated_processor`, `short_stalls` and `long_stalls`. The other 36 pass |
| `record` | 16102 | 653 | 63 | 12,983 | Pass, with a recorder lag of 14 ms |
| `bench` with `scenario.yaml` | 16103 | 2,144 | 291 | 36,362 | Pass by both checkers, with 99.26% on time on stable links |

The counts for `field` leave out requests that got the status 429. The slowest mayday took 0.60 s in `flooded_link` and 0.33 s in `flooded_processor`.

With this seed, `saturated_processor` and `short_stalls` drew the same core, and ran at the same time. The runner does not prevent that. To separate
that cause from the product's, each ran once more alone, with the same seed. Those runs do not replace the verdict.

| Trial | Admitted jobs that failed | Violations |
|---|---|---|
| `starvation` | 0 of 108 | None |
| `narrow_link` | 0 of 222 | None |
| `saturated_processor`, sharing its core | 1 of 10 | `P4-admission`, two refusals after up to 2.07 s, `overload-goodput` and `overload-ends` |
| `short_stalls`, sharing its core | 1 of 3 | The same rules, with two refusals after up to 2.11 s |
| `saturated_processor`, alone | **1 of 289** | `P4-admission`, whose limit is 0.1% |
| `short_stalls`, alone | 0 of 84 | None |
| `long_stalls` | 1 of 102, which the rule exempts because it overlapped a stall | **One of 2,718 refusals was late**, after 2.26 s |

### Open faults

These were open on f40269e. Their [later state](#the-faults-of-f40269e) is below.

| Fault | Evidence | Cause |
|---|---|---|
| A job that is admitted at the start of a surge on a saturated core can miss its deadline (P4) | The job was submitted 0.1 s into the load, and accepted after 133 ms with a predicted finish of 0.46 s. The four other jobs that were admitted then queued for 1.0 to 1.9 s | It was accepted before any lag had risen. The [correction for that](late-admission.md#later-corrections) does not cover a load's first 0.2 s |
| A pause that begins while a request is read can be left out of the job's age (P4) | The request ended within about 10 ms of the start of a 1.7 s stall. Its `submitted_at` is 1.80 s late, and the refusal came 0.55 s after the stall, against a limit of 0.4 s | Inferred from the code. `httpserver.Connection.Read` misses a pause between its `TCP_INFO` query and `recordRead`, and `GetArrivalTime` misses one after the last read |
| After a rollback of a requester with many open jobs, one lost query changes an outcome although the tombstone is in reach | In the `job` test harness, jobs succeeded, the disk was rolled back to when they were pending, and all datagrams of the first 50 ms were dropped. Of 60 jobs 20 no longer succeeded, and of 100 jobs 60. With 40 jobs or without the loss, none changed | `advanceRecovery` sends only a drone's first query without a retry token, and rounds without a query still count. The link layer repeats lost packets, so a real swarm needs a loss above it, such as a link break |

### The cost of the stall term in `isInTime`

The term cannot tell a stall from a steady transfer that is slower than its plan. It can only add refusals. These are the shortest predicted
total times that it refuses, from direct calls at 1.5 s with a deadline of 10 s. The refusals under load were not measured here.

| Planned time | Without the term | f40269e |
|---|---|---|
| 2 s | 6.5 s | 6.35 s |
| 3.5 s | 7.05 s | 4.9 s |
| 5 s | 7.6 s | 5.85 s |

## Runs on d5e4089

**`field`, `record` and `bench` pass.** Each ran once, one after another, on all 32 cores of a shared host. The counts are defined as for f40269e.

| Check | Seed | Jobs | Refusals | Deliveries | Verdict |
|---|---|---|---|---|---|
| `field --parallel 5`, 39 trials | 16101 | 20,173 | 12,148 | 61,004 | Pass |
| `record` | 16202 | 716 | 63 | 13,031 | Pass, with a recorder lag of 17 ms |
| `bench` with `scenario.yaml` | 16203 | 2,050 | 299 | 36,887 | Pass by both checkers, with 99.69% on time on stable links |

The slowest mayday took 0.45 s in `flooded_link` and 0.20 s in `flooded_processor`. Seed 16101 is the one that failed on f40269e, but the six pinned trials
now draw another sequence from it, so they are no replay of that failure.

| Trial | Admitted jobs that failed | Late refusals |
|---|---|---|
| `saturated_processor` | 0 of 259 | 0 of 4,058 |
| `starvation` | 0 of 277 | 0 of 179 |
| `short_stalls` | 0 of 334 | 0 of 2,588 |
| `long_stalls` | 1 of 175, which the rule exempts because it overlapped a stall | 0 of 2,713 |
| `flooded_processor` | 0 of 83 | 0 of 342 |
| `narrow_link` | 0 of 222 | 0 of 249 |

The refusals in this table include the status 429.

### The faults of f40269e

| Fault | Now |
|---|---|
| A job that is admitted at the start of a surge on a saturated core misses its deadline | **Reduced, and still open.** It did not occur here, but 259 jobs cannot show a rate of 0.1%. The fix's [own measurement](scan-isolation.md#the-scans-priority), which was not repeated, has 9 failures among 816 jobs at such starts |
| A pause during or after the last read is left out of the job's age | Fixed. The changed test covers a pause after the read. The code for a pause during it was only read, and `long_stalls` had no late refusal |
| One lost query after a rollback changes an outcome | Fixed. With 40, 60, 100 and 200 open jobs, no outcome changed when all datagrams of the first 50 or 500 ms were dropped. After 950 ms, all but three of each set's successes changed, although two of the 12 rounds remained: those two need retry tokens |
| Two field trials share a core | Fixed for this host's 32 cores |

### Found by reading the changes

| Defect | Evidence | Effect |
|---|---|---|
| `httpserver.Connection.Read` counts a pause twice if it falls between `time.Now` and the `TCP_INFO` query | With a sleep of 500 ms inserted there, `GetArrivalTime` was 500 ms before the client sent the body | The job looks older by the pause, so it can be refused or expire that much early. The window is the time between two adjacent statements |
| The package comment in `sandbox/process.go` still says that the child has a lower priority | | A wrong comment |

## Runs on 1449d75

**`field` fails in `mix`, and `record` and `bench` pass.** No run had a wrong result, a second outcome, or a lost, repeated or reordered message.
Each ran once, one after another, on all 32 cores of a shared host. The counts are defined as for f40269e.

| Check | Seed | Jobs | Refusals | Deliveries | Verdict |
|---|---|---|---|---|---|
| `field --parallel 5`, 39 trials | 16301 | 19,050 | 10,915 | 58,963 | **Fail**: `P4-admission` in `mix`. The other 38 pass |
| `record` | 16302 | 695 | 88 | 12,695 | Pass, with a recorder lag of 10 ms |
| `bench` with `scenario.yaml` | 16303 | 2,062 | 326 | 37,064 | Pass by both checkers, with 99.50% on time on stable links |

The slowest mayday took 0.43 s in `flooded_link` and 0.53 s in `flooded_processor`. No refusal was late.

| Trial | Admitted jobs that failed |
|---|---|
| `mix` | **2 of 318**, against a limit of 0.1% |
| `saturated_processor` | 0 of 347 |
| `starvation` | 0 of 175 |
| `short_stalls` | 0 of 152 |
| `long_stalls` | 1 of 74, which the rule exempts because it overlapped a stall |
| `flooded_processor` | 0 of 33 |
| `narrow_link` | 0 of 221 |

Both failed jobs in `mix` were 2.6 MB person scans, submitted 0.55 and 0.87 s into the surge on three drones that share one core. Their predicted finishes were 1.29 and 2.46 s, and
they missed a deadline of 9 s. Three other such scans of the first second took over 8 s and succeeded. That fits the open fault at the start of a surge. The scans themselves were not traced.

### Regressions in the custody repair

Both come from the rule that a recovered copy follows its predecessor after one answer (`isUnasked` in `repairCopy`). They were reproduced in the `custody` test harness, and not seen in the runs above.

| Defect | Evidence | Cause |
|---|---|---|
| Recovered copies stay on one drone for more than 5 s if their repair offers are lost | A drone restarts with one sequence that its partner lacks. All datagrams are dropped for 100 ms, from 375 ms after the restart. 40 copies took 7.0 s and 200 took 12.7 s, against 0.8 and 1.0 s at d5e4089 | The answer "absent" sets `answeredAt`. Each copy then queries only 150 ms after its predecessor is confirmed, until `busyTimeout` |
| An orphan is repaired instead of dropped | A primary copy, marked as an orphan by the test, has a second, provisional predecessor with another partner. After 10 s two drones kept it, and at d5e4089 none did | After the first answer, `requestPartner` is called without a check of `orphans`. Its destination could then wait for the lost predecessor, which was not run |

With only the other new rule, that a copy waits while its predecessor is overdue, the orphan is dropped and all 78 cases of the outage take at most 1.6 s. They cover 10, 40 and 200 copies, two ID orders and 13 start times.
`TestRecoveredSuccessorsLeaveTheRepairBudgetToTheirPredecessor` also passes then, so it does not cover `isUnasked`. That rule alone fixed only [two of the three seeds](hundred-thousand-trials.md#successors-that-starve-a-repair).
Adding `|| r.orphans.Has(c)` to `isUnasked` fixes the orphan.

Reading found no copy that waits for ever in `repairCopy`, and no defect in the change to `pacer.setInterval`.

## Runs on 973bcdf

**`field` fails in `mix` and `long_stalls`, and `record` and `bench` pass.** No run had a wrong result, a second outcome, or a lost, repeated or reordered message.
Each ran once, with the seeds of 1449d75, on all 32 cores of a shared host. Some `custody` tests were compiled and run during the first minute of `field`, which included `mix`.

| Check | Seed | Jobs | Refusals | Deliveries | Verdict |
|---|---|---|---|---|---|
| `field --parallel 5`, 39 trials | 16301 | 18,668 | 11,897 | 58,727 | **Fail**: `P4-admission` in `mix`, `P4-deadline` in `long_stalls`. The other 37 pass |
| `record` | 16302 | 699 | 88 | 12,636 | Pass, with a recorder lag of 11 ms |
| `bench` with `scenario.yaml` | 16303 | 2,062 | 323 | 37,129 | Pass by both checkers, with 99.57% on time on stable links |

The slowest mayday took 0.46 s in `flooded_link` and 0.48 s in `flooded_processor`. No refusal was late in the trials below.

| Trial | Admitted jobs that failed |
|---|---|
| `mix` | **1 of 311**, against a limit of 0.1% |
| `saturated_processor` | 0 of 167 |
| `starvation` | 0 of 145 |
| `short_stalls` | 0 of 167 |
| `long_stalls` | 2 of 117, which `P4-admission` exempts because they overlapped a stall. **One was reported late** |
| `flooded_processor` | 0 of 16 |
| `narrow_link` | 0 of 220 |

- In `mix`, an 18 KB person scan was submitted 0.08 s into the surge and accepted after 45 ms, with a predicted finish of 0.12 s. It missed its deadline of 3 s, while later urgent jobs on the same two drones finished. That fits the open fault at the start of a surge. The scan itself was not traced.
- In `long_stalls`, a deadline of 3 s passed during a stall of about 1.6 s. The failure reached the client about 0.55 s after the stall, against a limit of 0.4 s. Its `committed_ms` was 3,460, and the response came at 3,960 ms. The handheld logged a sync of over 0.5 s at that time, so a slow commit is the likely cause.

### The custody repair

Both regressions of 1449d75 are fixed: the orphan is dropped, and all 78 cases of the outage take at most 1.6 s. Reading found no new defect.
The `custody` tests still pass without the rule that keeps successors out of the urgent reserve, because the new tests use only `ClassMessage`.

## The store's tests of copied directories, from f8f3d34d to 594a3575

A model that wrote neither `backup` nor `restore` compared the two versions of `internal/store/backup_test.go`. No seed, count or limit had changed.
The changed tests follow the new contract, in which `restore` judges a copy, but they had four gaps. All are closed, and the stricter tests found no fault.

| Test | Verdict | Now |
|---|---|---|
| `TestSlowCopyThatLacksAnEarlierRecord…` | It keeps the old check that an incomplete copy raises a fault. It never read what `restore` accepts, and would pass if `restore` refused everything | An accepted copy must have every earlier record after a power cut. A refusal needs a loss that a start reports too. Of 500 copies, 147 lack an earlier record, and 17 are accepted |
| `TestRestoreRefusesASnapshotThatWasCopiedOverAStore` | Weaker than the known issue, which expected the node's own start to refuse | That start must refuse or raise the fault, as the manual says |
| `TestRestoreTakesACopyDuringWhichTheStoreStarted…` | It would pass if all 30 copies were refused | Some must be accepted, without any error |
| Three tests of a backup over a newer store | Weaker: they no longer checked that the error names the remedy | They do |
| `TestSlowBackupOfABusyStore…` in `snapshot_test.go` | It takes over the known issue's demand that no copy is incomplete, for `backup`. A file-by-file copy can still be incomplete | Unchanged |

## Messages and custody, from f8f3d34d to 594a3575

A model that wrote none of the redesigns restored the tests that they had deleted or weakened.

| Test | Verdict | Now |
|---|---|---|
| `TestLocatedPredecessorCostsNoFurtherFloods` | Deleted without a successor | `TestPredecessorOnOtherDronesCostsNoFloods` has the same swarm and duration. Stricter: no drone may flood at all |
| `TestWaitForALostMessageEndsAcrossARestart` | Its successor had no mayday and no wiped drones | Restored, with restarts from 20 s instead of 30 s. The sender loses only the content: without any record it no longer waits, and has nothing to abandon |
| `TestDrainPassesAPartnerWithoutAnotherNeighbor` | Weaker, and it hid a regression: with two leaves, both copies could end on drones that the landing cuts off | Restored with both leaves and the same limits, after [a fix](failed-trials.md#a-drain-that-left-its-copies-on-leaves) |
| `TestNewSendersAndUrgentMessagesStay…` | Weaker: it called `takeCustody`, and looked at one drone | Submissions are datagrams, and both drones have the old bounds. **The senders are still synthetic.** With real ones and teams of 2,499 it passes, but takes 135 s of processor time, mostly in `serveTasks`, which visits every stream of each absent recipient. When they sent all at once, one load exceeded its bound by 1.6%; probably both drones admitted messages at the same time |
| `TestRevocationReleasesCopiesWithoutClaimingDelivery` | Weaker: it looked at one drone's log | Both logs must empty while both messages are `stored`. One drone's revocation no longer releases the other's entry, since a drone deletes only for a bulletin that it has verified; the test now requires that |
| `TestMessagesCrossAPartitionWithoutGPS` | Weaker: 3 copies for each message instead of 2 | Restored to 2; its seed needs 1.91. On seeds 2 to 7, f8f3d34d needs 1.82 to 2.83 (2.38 in all), and this version 1.65 to 2.91 (2.24). So there is no regression, but the bound holds for this seed only, and a change of the random numbers can break it. Each version fails the timing on one of seeds 1 to 8, as the known issue says |
| `TestHandheldThatMissedAFloodGetsAUnicast…` | Deleted with the unicast, and nothing limited the time of the repair | `TestHandheldThatMissedAnAllHandsMessageGetsItAgainPromptly` has the same 2.1 s until `delivered` and the same single repetition, on 10 seeds |

## The two race fixes of 594a3575

A model that wrote neither fix read both, with the code that they test. Both are as strict as before.

| Test | Verdict |
|---|---|
| `TestBackupOfADroneRestoresItsCopies` waits for a count above zero | Accepted. `recoverCopies` loads every copy in one call on the event loop, where the metrics are also read, so the first count above zero is the whole count. The fixture's lone drone kept its 19 copies for 70 s, so the time of the read does not matter. A restore that loses any copy still fails |
| `persons.test.js` finds its template by its text among the last 20 entries | Accepted. Only the setup changed. The mocked cursors may now equal those of later real entries, but the page keeps a list for each type and identifies entries by ID. This verdict is from reading alone |

## Shorter runs of the tests of clips

The tests of `submit --watch` and of damaged clips ran one after another, and kept less than one core busy. They now run three at a time, after their package's serial tests.
The limit of three bounds the load on other packages' tests, and tests of live streams stay serial because they measure time.
Each parallel test of `ui/cli` has its own process, because the commands read environment variables. No assertion, limit, seed or workload changed.

| Package | Before | After | Change |
|---|---|---|---|
| `ui/cli` | 375 s | 175 s, and 142 s as the mean of two more runs | Parallel tests; a process encodes each sample clip once |
| `compute/video` | 207 s | 114 s, and 77 s as the mean of three more runs | The same. The processor time is about equal, 176 s and 169 s |
| `tools/mutate` | 2.1 s for a mutation of `protocol/job` | 1.4 s | It compiles with `-N -l` |

The host had 32 cores and a load average of 45 to 70, so the times are noisy. `GOMAXPROCS` was 4 before and 6 after.
`compute/sandbox` is unchanged: `TestInterruptedHandlerContinuesInItsNextStep` takes 47 of its 49 s, for 500,000 bytes in time slices of 1 µs, which is its workload.
