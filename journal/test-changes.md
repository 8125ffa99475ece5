# Check of the tests that changed with the Wi-Fi redesign

The reviewer, a model, wrote none of the redesign. It read every modified or deleted test, and every change of the testbed and the scenarios, from commit afee5ffb to d71f26b3.
[The fault check](check-of-wifi.md) is separate.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `TestMessagesCrossAPartitionWithoutGPS` | Commits around bf3a7ddd allowed three copies of a message instead of two | Weaker. Its owner then fixed the loader (b44be8e7), and the file again equals that of afee5ffb |
| `TestLightLoadFinishesOnEachWiFiProfile` | It compared busy time and airtime on the mesh channel only | Weaker. It now also compares the sums of the other channels. One access channel can have 0.2% of airtime, and differed by just over a third |
| `TestHandheldsLeaveADroneThatRefusesWork` | A new case raised the limit for a draining drone from 3 to 5 s | Weaker. That case has 3 s again |
| `TestCrowdSpreadsOverSeveralDrones` | It required a link at any moment within 1.6 s of the crash, instead of at its end | Weaker. It now requires both |
| `allhands.TestCollectionOutlastsTheHoldsOfALongPath` | 12 drones instead of 20, when bb96186a bounded the collection to 40 s | Weaker. It has 20 again, after a [fix](bugs/bug-681-weakened-tests.md#row-22) |
| `route.TestWrongAdvertsCauseNoStormAndLeaveNoTrace` | It exchanges a datagram and a reply with each drone before it follows the next hops | Another contract: a wrong cached record may stay until a reply replaces it. Each of those first datagrams must arrive within 1 s, which is new. Accepted |
| `route.TestNeighborsAgreeOnAnAbsence…`, `TestSimultaneousObservations…` | Rewritten for news instead of beacons | The same leads, offsets and assertions |
| `link.TestMessagesShareFrames…WithLateAcknowledgements` | Replaced by `TestMessagesAndAcknowledgementsShareFramesOnAContendedChannel` | Another contract: frames are shared when the survey shows contention, and no longer when acknowledgements are late. The new bound is 30 frames, where the old one was 125 |
| `executor.TestPreviewAndCropsShowWhatWasScanned` | It selects the full counts | As strict for that form. The quantized form has its own tests |
| `TestNodesChangeChannelsOverhearAndLeaveAfterARadar` | The node, not the test, now takes the radar notice | Stricter: the radio must be off after 0.2 s |
| `TestHandheldsJoinADroneNearBy`, `TestDistantHandheldFinds…` | Both ends of a link must be up; the handheld is farther away, and has a second case on channels with radar detection | Stricter than their first versions |
| `TestHiddenSendersDoNotOverloadTheirChannel`, `api.TestNewPersonsMaydayStaysApart…` | Former known issues | The same assertions, and more |
| `console.TestRandomHistoriesConverge` | A further operation | The oracle is stricter, but each seed has another history |
| `message.TestRandomFaults…`, `rowstream`'s tests | Further cases | The former cases are unchanged |
| Fixtures of `link`, `route`, `transfer`, `job`, `allhands`, `telemetry`, `cli` and `console` | New interfaces | No assertion changed |

## The testbed

`scenarios/`, the Wi-Fi and channel models and `internal/testbed/evidence` are unchanged. The workload charges 32 ns more for each pixel of a quantized upload, which makes the targets harder.
It [does not charge](quantized-upload.md#the-cost-and-what-the-simulator-omits) a drone's slower decoding.

No node package imports the testbed, `radio.Device` has no new operation, and no new code derives a node's ID from a radio address. One mechanism uses something that a driver does not give:
`transfer/slot.go` begins copies in slots of 8 ms of the wall clock, and all clocks of the testbed agree exactly unless a scenario skews them. Real drones need GPS time for that gain. Safety does not depend on it.

## The reviewer's own changes, which nobody else has checked

| Check | Change | Why |
|---|---|---|
| `P3-acknowledged-prefix` of a transcript | An earlier message may read `queued` if its recipient's stream had it before the successor was stored | The promise concerns the messages that recipients lack. In one of 7,667 cases the earlier receipt took over 7 s |
| `lease-valid` | 1.25 s instead of 0.4 s, on the Wi-Fi model only | That is the shared channel's lease. This checker had never read a Wi-Fi run |
| `no-invention` | A mayday's repeat must name a mayday from its sender to its recipient | The checker took each repeat for an invented message |
| `CheckCompletion` | 10 s more on the Wi-Fi model, if a job has just become `unknown` | That happens after 60 s, which is also the limit, and its report needs seconds there. [Undone since](bugs/bug-681-weakened-tests.md#row-16) |

## Assertions that the earlier redesigns dropped

A model that wrote none of those redesigns compared the tests with commit f8f3d34d, and restored what they had lost.

| Former test | Now | Result |
|---|---|---|
| `message`: a delivered message without records has no status, key or notification, through two restarts | `TestDeliveredMessageWithoutRecordsHasNoStatusThroughFurtherRestarts`, `TestAbandonedMessageStaysRejected…` | Holds. The error is `ErrNotFound` instead of `ErrCorrupt`, because the sender no longer recovers such a message from the drones |
| `message`: a second restart during the search for copies | `TestStoredMessageSurvivesTheLossOfItsRecordsAndASecondRestart` | Each message arrives once. It may be `late`, which is the documented contract |
| `message`: a local message is `delivered` within 1 s behind a lost predecessor | `TestLocalMessagesDoNotWaitForALostPredecessor` | Holds again. The status took 1.02 s, because it waited for a drone's acknowledgement. A message for its own handheld alone no longer does |
| `custody`: no repeated offers on an occupied link; bounded batches | `lane_test.go` | Holds. The removal of each of the three conditions of `isLaneFree` fails a test |
| `console`: open maydays after each delivery | `checkOpenMaydays` in `TestRandomHistoriesConverge` | **It found a wrong state**: a mayday whose record was damaged stayed open after its cancellation until a peer supplied the record. A cancellation now ends the stored incident (`TestCancellationEndsADamagedMayday`). An incident with damaged records is not split, so the check lets a damaged, cancelled mayday be open only while another of its incident has no cancellation. Otherwise it holds: an end needs an event that the handheld itself has |
| `console`: a mayday shows within 500 ms under recovery load | `TestRepairsDoNotHoldBackANewMayday` | Holds with the former delays, while the post serves 48 repairs or repairs itself. It fails if each record instead of each read takes 2 ms, since a fold has 256 changes |
| `console`: the status 503, and the fault for a lost record | `TestUnreadableRecordFailsAListingAndDamageCostsOnlyItsEvent` | Holds |
| `console`: the same answers as a log whose disk is full | `TestStoredPagesGiveTheAnswersOfALogInMemory` | Holds, apart from revisions, which are local. It has 3,000 findings instead of 21,000, since all findings are now on pages |
| `console`: no second copy of a mayday after an upgrade from format 3 | `api.TestLaterMemberGetsOneCopyOfAMaydayAlsoAfterAnUpgrade` | **It failed**: the inbox got a second copy with `repeat_of`. The sender now looks for earlier copies in its outbox |
| `console`: a snapshot of format 3 discloses no private marker | `TestSnapshotOfAnEarlierFormatDisclosesNothing` | Holds. Snapshots are ignored, so the former check that one adds an unknown marker has no counterpart |
| `console`: an outdated post sends no later private text to a former member | `TestFormerMemberReadsNoLaterPrivateTextOfAnOutdatedPost` | **Weaker.** The text is now sent without an operator's action, so that the team gets a warning at once. A former member that knows of its move stores and shows none of it. It stays so: a post cannot know that its roster is old, and the only remedy is to withhold the warning from the whole team. The guarantees name this case |
| `console`: ends that overtake their incidents | `TestNewPostKeepsEndsThatArriveBeforeTheirIncidents` | Holds |
| `console`: the card survives the first of two closures | `TestAssigneeKeepsItsCardUntilBothSightingsOfAnAssignmentAreClosed` | Holds |
| `console`: a replacement has nothing open after a restored post's reassignment | `TestReassignmentByARestoredPostOverrulesNoLaterAction` | Holds, with the former assertions, if the post catches up before it meets the replacement. **Weaker** otherwise: the replacement may also list its predecessor's finding, with the right status and new assignee. A restored image looks like a restart, so the only remedy is to delay every replacement's assignments after a post's start |
| `cli`: a sidecar that no job has used is replaced | `TestWatchReplacesASidecarThatNoJobHasUsed` | Holds, with a corrected sidecar. That of another recording is now ignored, and modification times no longer count |
| `channel`: survey IDs, and the airtime of unicasts within 2% | `wifi.TestSurveyShowsTheAirtimeOfUnicastsOnTheirChannelOnly` | Holds on the Wi-Fi model |

## Tests that changed with overhearing and the flow window

The same model compared the tests with commit 52a536b7.

| Change | Verdict |
|---|---|
| `message`: the tests of the pacer and the throttle became `flow_window_test.go` and `admission_test.go` | The same behaviors are asserted. **One rate is lower.** A backlog keeps 3% of a congested radio instead of 5%, and headers now count; [5% fails an overload trial](congestion-deferral.md#three-guarantees-that-the-window-had-weakened). f8e38daf restored the 50 a second of large messages on a slow mesh |
| `message.TestWindowGrowsGraduallyAfterALag` | It allows 20 s instead of 12 s, because a backlog was released more slowly. f8e38daf restored the 12 s |
| `simulator.TestLightLoadFinishesOnEachWiFiProfile` | It keeps every assertion on a run without overhearing, and gains a default run |
| `link.TestHoldFollowsTheContention` | As strict, for a longest hold of 300 ms instead of 60 ms |
| `link`: two tests of the third radio became `TestLinkSelectsItsRadioBySignalAndBusyShares` | As strict, for the new rule |
| `transfer`: the test of a grant's backoff | As strict. Its bound is 80 ms, as at 52a536b7; only its expression changed, from 4 windows of 20 ms to 20 surveys of 4 ms |
| `transfer`: the tests of slots and of `ExtraBackoff` | Both mechanisms are gone. `job.TestThrottleSpacesTheGrants` covers the second one's successor |
| `job.TestDronesOfDifferentBuildsAreNotCompared`, `samplevideo.FailNextDecoder` | Only the setup changed |

## A second reading of the last changes

A further model read these, up to commit 59d20f02.

| Change | Verdict |
|---|---|
| a6dc94a5, `TestHandheldsFollowTheirDronesAcrossTheChannelMap` | Stricter in time: each follower has 50 ms. **Weaker in three ways**: it counted the changes of channel during the start too, passed a handheld that had lost its drone, and no longer saw any loss. The count again begins after the start, and a follower must have a drone |
| 1d2f35a4, `TestGrayFaultsShowInTheReport` | Another contract: links now split large packets. The test shows that a fault has an effect, and limits no promise. It gained two counters. Accepted |
| 59d20f02, `video/threads_test.go` | Deleted with the mechanism. `TestDamagedClipGivesTheSameFramesInEachDecoding` covers the one thread |
| 9302a34c, `notices.test.js` | A click on a tile that has gone no longer fails. The verdict must still arrive. As strict |
| d7e64071, `alarms.test.js`; 1c3fd6e5 and eba6f1dd, `air_test.go`; 0005739e, 5bdee2fd | Only the setup changed, or tests were added |

## Bug 501

| Part | State |
|---|---|
| A failure waits for a slow disk | The job shows `overdue` 0.20 s after its deadline |
| A refusal after a restart waits | Its script submits a job while the links still seem to be up, so a drone may have that job. It shows `recovering`, and `overdue` at 3.19 s: a refusal could contradict a result. A job that never left the handheld is refused 2.06 s after the start of a process whose syncs take 0.4 s each, of which 0.8 s are the wait for tombstones |
| A large upload stays `pending` | A condition of P4 |
| The first three jobs of a slow command miss their deadline | No drone knows a command's duration before it has run. It is a limit in the guarantees |

## Tests and models that changed after a851817e

A further model read these up to commit 35f09a79, and ran nothing. It did not review the other changed tests.

| Change | Verdict |
|---|---|
| `message.TestOldBacklogYieldsOnlyOnANarrowMesh` became `…WithWaitingJobs` | As strict, for a narrower rule: it keeps both cases and adds two without waiting jobs. The former rule was wrong, because [a backlog never drained](recovery-search.md) |
| `message.TestWindowWithABacklogReturns…`, `TestOutdatedPathLoad…` | As strict, with the same bounds and times. The first now reads the open part of the window, which is what admits messages. The second only sets other fields |
| `assembly.TestWindowOfCopiesShrinksOnlyAboveACrowd` became `…HalvesWithEachPriority` | Outdated with [its rule](copy-priority.md). Both check only the division; `job.TestCopyPriorityRisesOnlyWhileACopyIsLate` covers when it applies |
| `link.TestRevocationRenewsTheSession…Once` | The same exact count. Its setup now enters the revoked device as a recipient of the beacon key, since no other revocation changes that key. A new test covers a real recipient |
| `console.TestUnaddressedEditGivesAPrivateText…`, against 2093ff3b | As strict on privacy, **weaker on delivery**: a new, harmless text no longer has to reach the earlier readers. It cannot be told from a reworded private one, so the former assertion did require the leak. `TestKnownIssueRewordedMarkerMissesEarlierReaders` records the loss |
| `console`: the marker oracle, against the parent of 958a934e | It permits fewer readers, and so **requires fewer deliveries**, for the same reason. It is also **less independent**: it takes the earlier scopes from the sender's stored events, and no longer from the addresses that the test chose |
| `console.TestPostThatIsRevokedAfterTheImport…`, against 30005634 | **Weaker, and the former test was right.** The new post lacks the assignee, which is the price of refusing forged assignments. Two assertions on the rescuers are new. `TestKnownIssueReplacementLacksAnImportedAssignee` and `docs/known-issues.md` record the loss |
| `workload/jobs.go`: the client waits until 1.8 s for a job on disk | Faithful. At a851817e, `service.undecidedJob.getRefusalTime` added the same 0.2 s, and `AwaitJob` used it. The time served only the refusal's sync then, because the event loop refused at 1.6 s. Admission until 1.78 s is a change of the product in a0d9b706; it gained 0.23 points on one seed, within the noise of 0.3. P4's 2 s are unchanged |
| `model/wifi`: reports of failed packets | The physics are unchanged. Nodes get new information, which field mode also polls, but [that has not run on a card](failure-reports.md) |
| `model/wifi`: `HasContentionWindows` | The model applied the windows before too. It answers true and field mode false, so **gains that come from the windows do not carry over to Linux**, which only approximates them with longer slots and RTS. `wifi-linux.yaml` measures that case |
| `evidence`, `scenarios/` | No count, limit or existing scenario changed. The new `wifi-large.yaml` gives each drone two thirds of the peak load, and says so |
