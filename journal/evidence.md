# Which test checks which guarantee

[The guarantees](../docs/guarantees.md) name one test for each promise. This is the full list at commit 447155f9, with the scope of the models and of the removed safeguards.
Tests without a package are in `internal/testbed/simulator`.

| Promise or case | Tests |
|---|---|
| `stored` or `accepted`, with `copies: 2` | `TestCustodiansLostOneAfterAnotherWhileRecipientIsAway` |
| `copies: 3` | `TestLongJobShowsThreeCopiesAndOutlivesBothOfItsDrones`, `custody.TestAnyOneOfThreeHoldersRestoresTheOtherTwo`, the fault trials |
| `copies: 3`, if its drones can reach one with free capacity that is 5 km away | `TestMessageOutlivesItsSenderAndAllDronesAroundIt`, the fault trials, the scenario `downburst` |
| P1 | `job.TestAcceptedJobSucceedsAfterRestartsWithIntactDisks`, `job.TestStalledExecutorCostsATakeover`, `TestCrashBetweenEveryTwoCustodySteps`, `TestCrashOfEitherDroneAtEveryRow`, `job.TestJobThatKillsItsDroneFailsAfterFourTries`, and on real processes `TestJobSurvivesTheKillOfItsLeaseHolder` |
| P2 | `job.TestRefusalThatAClientSawSurvivesACrash`, `job.TestRefusalNeverShowsASecondCause`, `job.TestFailedReadIsNotTakenForAnAbsentJob`, `TestHolderAndStandbyBothFinishNondeterministicJob`, `TestResultRacesTheDeadline`, `job.TestKeysAndOutcomesOutlastAnyNumberOfLaterJobs`, the model |
| P3 | `TestSenderDestroyedRightAfterItsAcknowledgement`, `TestCustodiansLostOneAfterAnotherWhileRecipientIsAway`, `TestCustodianWipedAndBackIn200MillisecondsThenItsPeerKilled`, `TestLargeBacklogIsRepairedInTime`, `message.TestFullInboxDeletesNothingUnreadAndTakesUrgentMessages`, `message.TestMaydayIsStoredBehindAFullOutboxAndOutlivesItsSender`, `message.TestRepeatOfAMaydayBehindABacklogOutlivesItsSender` |
| P4 | `job.TestLedgerNeverContradictsATicket`, `TestAdmittedJobsMeetTheirDeadlinesUnderAnyMix`, every `bench` run |
| No page or command calls ground clear | `executor.TestSummaryOfAMissedPersonClaimsNoClearGround` |
| Ground counts as searched only at a [resolution](../docs/scans.md#ground-resolution) at which the detector finds most people | `executor.TestSearchedGroundIsWhereTheResolutionSuffices` |
| A position's uncertainty covers [inputs that disagree](../docs/scans.md#ground-positions), and [unknown delays](../docs/camera.md#positions) of up to 3 s each. It is then marked as unverified. So is a position from an [unmatched `.SRT` file](../docs/video.md#positions) or an MJPEG stream, whose error has no bound | `thermal.TestFileIsUnverifiedIfItsAnglesOrTimesDisagree`, `camera.TestUndeclaredCameraDelayIsCoveredAndMarked` |
| A scan of other pixels than the handheld has decoded, or with changed weights, commits no result | `executor.TestDefectiveScanFailsInsteadOfFindingNobody`, `job.TestFailedCheckCommitsNoWrongResult` |
| A drone that computes wrong results stops scanning, and a healthy one never does. Other wrong results are corrected only [if a drone repeats them](../docs/verification.md#limits), which saturated drones do for about one "nobody found" in twenty | `job.TestSaturatedDronesStillRepeatOneEmptyResultInTwenty`, `TestFaultyDronesStopScanningAndTheirResultsAreCorrected`, `job.TestRandomFaultsNeverExcludeAHealthyDrone`, the checker |
| A correction that is on two drones survives the loss of either | `job.TestCorrectionOutlivesItsHoldersOneAfterAnother` |
| The withdrawal of a batch ends the findings of exactly the images that its command named | `cli.TestBatchHasExactlyTheImagesOfItsCommand` |
| All drones of a job lose it at once | `job.TestJobIsPlacedAgainWhenBothDronesDie` |
| All drones of a message lose it at once | `message.TestSenderRedeliversWhenBothCustodiansAreLost`, `TestLossOfBothCustodiansIsDetected` |
| A requester's disk is lost | `TestRequesterBackWithEmptyDiskReleasesItsJobs` |
| A requester is [restored](../docs/storage.md#restoring) from a backup | `job.TestReopenedJobWaitsForCoverageThroughFurtherRestarts`, `job.TestRestoredJobWithoutATombstoneIsUnknownAndNeverRunsAgain`, `job.TestResultOfARestoredJobArrivesBesideItsUnknownOutcome`, `api.TestRestoreUnpairsThePhonesOfItsBackupOnly` |
| A disk image or a copy of a requester's directory is put back without `swarmnet restore` | `job.TestStaleLedgerAdoptsItsOutcomeAfterALongAbsence`, `job.TestRollbackAdoptsAFailureWhateverTheWallClockSays`, `job.TestJobIsUnknownIfItsAnnouncedTombstonesAreLost` |
| A requester crashes while its disk is stalled | `api.TestJobThatGot429BeforeACrashDuringADiskStallNeverRuns`, `job.TestRefusalThatAClientSawSurvivesACrash` |
| A store's file is removed while another program takes all free space | `store.TestFileThatWasRemovedFromAFullDiskRaisesAFaultAndIsInABackup` |
| A finished job's record is damaged | `job.TestFinishedJobSurvivesTheDamageOfItsRecord` |
| A sender's disk is lost or rolled back | `TestSenderBackWithEmptyOrStaleDisk`, `message.TestReturningRecipientGetsTheMessagesOfALostSenderDiskFirst`, `message.TestMessageThatANewDiskHasOvertakenIsLate`, `message.TestDamagedCopyLeavesNoUndeliverableSuccessorAndLosesNothingAcknowledged` |
| A recipient's disk is lost or rolled back | `TestRecipientBackWithEmptyOrStaleDisk`, `message.TestHolderThatMissedTheReceiptFlagsWhatItDeliversAgainToALostDisk`, `message.TestMessageWhosePredecessorOnlyALostDiskHadIsEarly`, `message.TestMarkMovesWithTheCopyThatDependsOnIt`, `message.TestNamedReaderGetsEachEntryOnceWhateverDisksAreLost` |
| A handheld's disk is damaged | `store.TestCorruptValueCostsOnlyItsKey`, `job.TestDamagedLedgerIsRepairedFromMemory`, `message.TestStoredMessageSurvivesTheLossOfItsOutboxRecord` |
| A post assigns or updates a team, and neither it nor a former member has heard of that member's move | `console.TestFormerMemberReadsNothingThatAnOutdatedPostAssignsToItsTeam`, `console.TestFormerMemberReadsNoLaterPrivateTextOfAnOutdatedPost`, `api.TestInboxHidesAPhotoForAFormerTeam` |
| A requester or recipient never returns | `message.TestHeavySendersWithAbsentRecipientsDelayNobodyElse`, `job.TestJobOfRevokedRequesterIsReleased`, `message.TestRevocationReleasesCopiesWithoutClaimingDelivery` |
| An assignee gets the position and the whole text | `console.TestMaydayWithoutAPositionKeepsTheTrackedOne`, `console.TestAssigneeGetsTheWholeOfALongText` |
| An upgrade keeps private maydays and markers private | `console.TestUpgradeKeepsAMaydayTextForThePostsPrivate`, `console.TestUpgradeKeepsAMarkerForOnePersonOfAPostPrivate` |

## Model

`model/check` uses the spin model checker to try every order of events in a small model of one job, `model/job.pml`. The model has two
messages in flight, one new token, and one restart or loss of a node. In all of its 17 million states, a result leaves only after both drones
have synced the input, and the outcome is written once, under the highest token, before a copy is released. From each state, a healed network
commits an outcome. Removing any of seven safeguards fails an assertion.

The model has no clock: a takeover may happen at any moment, which covers every verdict of a lease, the failure detector or a stalled scan.
It is not generated from the code, and leaves out admission, rollbacks and the change of partners.

`model/receipts.pml` has two messages, three drones, their sender and their recipient. Packets arrive at any time and any number of times, the timeout fires at any moment, and up to three disks are lost, rolled back or damaged.
In every state, a copy is deleted only if an inbox has had the message, and the list is ordered and free of duplicates. From each state, a healed network shows every message that has a copy left, and without a lost disk the list gets both.
Removing any of nine safeguards fails an assertion. The model leaves out the choice between `late` and `maybe_repeat`, and the order of two disks of the sender.

`model/deletion.pml` has the [deletion rule](../docs/custody.md#invariants) on four drones, with two revisions, two lost disks, and any number of rounds, offers and restarts. Any drone may ask at any time.
In all of its 740,000 states, a deletion leaves two synced copies of that revision, less one for each lost disk. The same holds for three copies. Removing any of six safeguards fails an assertion. The model leaves out progress and distances.

## Removed safeguards

`go run ./tools/mutate` removes one safeguard at a time from the source, and requires a test that fails only then.
`tools/mutate/mutations.go` lists the safeguards, and a test catches the removal of each.

| Area | Safeguards |
|---|---|
| Custody | The sync before an acknowledgement, the check of a body's pieces, the proof of life, the reconciliation after a restart, each condition of the deletion rule, and the distance of the third copy |
| Jobs | Fencing, the write-once check, the syncs before a result and a grant, a refusal that outlasts a crash, leases that need progress, the second copy of an outcome, the withdrawal of a job that is not on disk, the search for a tombstone, and the handling of failed reads |
| All hands | The syncs on two drones before `stored`, one sender's share of the log, repair, and the order of a direct message behind an all-hands one |
| Messages and pictures | Duplicate detection, the syncs before a receipt and a status, the check of a stream after a lost disk, exact receipts and marks, the flags, the order of a backlog, each person's read cursor and privacy, the reports of lost entries, and the handling of failed reads and refused writes |
| Store | Syncs, checksums, the repetition of a failed commit, the repair from memory, the urgent reserve, the watermark, the record of an unreported loss, and the distinction between a failed read and damage |

## Failures known from other systems

| Failure | Test |
|---|---|
| Acknowledged, then lost | `TestPowerCutEverywhereRightAfterAcknowledgement` |
| Acknowledged before stored | `TestCrashBetweenEveryTwoCustodySteps` |
| A bad replica spreads loss | `TestBadReplicaDoesNotSpreadLoss` |
| A reboot causes a storm | `TestRebootWithOldPacketsInFlightCausesNoStorm` |
| Duplicate detection forgets | `TestVeryOldCopyIsNotDeliveredAgain` |
| ID reuse | `TestManySendsInOneTickGetDistinctIDs` |
| Stale lease holder | `TestHolderPausedPastTakeoverDoesNotContinue`, `job.TestLeaseThatExpiresInTheQueueStartsNothing` |
| Full store | `TestFullStoreRefusesAndRecoversAutomatically` |
| Clock skew | `TestRebootWithClockSetBack` |
| Stale routes | `TestCentralDroneKilledLeavesNoStaleRoutes`, `route.TestNoRouteToOrThroughADeadDroneRemains` |
| Repair storm | `TestControlBudgetHoldsUnderBadInputAndLinkFlips`, `route.TestWrongAdvertsCauseNoStormAndLeaveNoTrace` |
| Control state growth | `TestControlStateStaysFlatOverManyRestarts`, `route.TestEverNewNodeIDsTakeNoMemoryAndNoAirtime` |
| Silent expiry | `TestNothingExpiresSilently` |
| Forwarding loops | `TestForwardingLoopsStayRareAndEndUnderChurn`, `route.TestDatagramInARoutingLoopIsDropped` |
