# The test of each known fault

Trials of ac29d00 and b029730 as a user would run them gave two lists of faults. Each was to get a test, and nobody had checked
that. A model that wrote none of the fixes matched every row with its tests. It went by the tests' names and searched for each row's input
file; it did not repeat every test against the old code. `go run ./tools/mutate` does that for the safeguards of P1 to P4.

Go tests are named without their prefix `Test`. *Field* names a trial of `test/independent/field`, and a file that ends in `.js` is in `test/interop`.

## Gaps that the table showed

| Gap | Now |
|---|---|
| J1 and F2 at the HTTP client: no trial saturated a core for more than 20 s, and none had a rate limit | Field `saturated_processor`, `narrow_link`. The first failed at once on 7d10bdd: 11 of 422 admitted jobs missed their deadline |
| M2: `overfull_outbox` required the mayday for everybody except the team mate who was behind | Field `lagging_team_mate`, which failed on 7d10bdd |
| Q2: the limit for a mayday in a flood was 3 s on real processes | Field `flooded_link`, `flooded_processor`, with 1 s |
| J8: the assertion of a handheld's `recovering` flag had been dropped with the method that it called | Field `full_offline` |
| O2: no test opened data of 7d10bdd, although the marks and the start of the store had changed since | The upgrade test has a mission of that commit. It passed at once |
| J2: no trial stopped the processes while many started jobs were still refusable | Field `short_stalls`, `long_stalls` |

## Storage

| | Fault | Tests |
|---|---|---|
| S1 | A damaged inbox page hides later messages | `message.ReaderIsToldOfLostEntriesAndGetsAllOthers`; field `damaged_store` |
| S2 | A damaged newest page stops the archive | `store.FaultsOfRealFilesCostOnlyTheDamagedRecords`; field `damaged_store` |
| S3 | A truncated or empty file stops the start, or hides a loss | `store.LossOfEveryFileIsNamed`, `message.ReaderIsToldOfEntriesThatAnEmptiedLogHasLost` |
| S4 | One EIO deletes a record | `store.TemporaryReadFailuresCondemnNothing` |
| S5 | A full handheld never recovers | `store.FullStoreTakesAMaydayAndGetsItsSpaceBack`, `message.BacklogBeforeAMaydayLeavesSpaceForOtherMaydaysAndDrainsOnceRead`; field `full_inbox`, `full_sender`, `full_offline` |
| S6 | An abandoned read counts as read | `api.OnlyAnAcknowledgementMovesTheCallersOwnReadCursor` |
| S7 | Phones share a read cursor | `api.FullInboxKeepsWhatAnyPersonHasNotAcknowledged`; field `full_inbox`, `phones` |

## Outcomes

| | Fault | Tests |
|---|---|---|
| O1 | A restart gives `unknown` | `job.AcceptedJobSucceedsAfterRestartsWithIntactDisks`; field `restarts` |
| O2 | An upgrade gives `unknown` | `swarmnet.MissionStoredByAnEarlierVersionOpensWhole` |
| O3 | A refusal changes in a crash | `job.RefusalThatAClientSawSurvivesACrash`; field `restarts` |
| O4 | A stopped scan keeps its lease | `job.StalledExecutorCostsATakeover`; field `stopped_scan` |
| O5 | A feasible job on a narrow link is refused | `simulator.FeasibleJobOnAnIdleNarrowLinkIsNotRefused`; field `narrow_link` |
| O6 | A backlog of jobs has quadratic cost | `job.BacklogCausesNoTakeoverAndLinearLeaseTraffic` |
| O7 | Only the first frame is scanned | `executor.PersonInTheSecondFrameIsFoundInEveryContainer`, `executor.FileIsNotClearedOnAPartOfIt`; field `frames` |
| O8 | A repeated POST fails after a revocation | `api.RepeatedPostFindsItsMessageAfterThePhoneIsRevoked` |
| O9 | Overload seed 21 | `overload.RandomOverloadTrials` |

## One user harms another

| | Fault | Tests |
|---|---|---|
| Q1 | An absent team mate stops reports | `message.AbsentTeamMateNeverStopsTheOthersAndGetsEverythingLater`, `service.JobAndHealthShowWhereAReportIs`; field `absent_team_mate` |
| Q2 | One phone's backlog delays another's mayday | `simulator.BacklogOfOnePhoneDoesNotDelayAnother`; field `phone_backlog`, `flooded_link` |
| Q3 | Stalled uploads lock others out | `api.StalledUploadsOfOnePersonLeaveRoomForAnother` |
| Q4 | Readers and photos take unbounded memory | `api.PagesAreLimitedInBytes`, `httpserver.ClientThatStopsReadingIsDisconnected`, `photo.LargePhotoIsDecodedOutsideThisProcess` |
| Q5 | Unbounded goroutines | `host.BurstOfOffloadsIsBoundedAndDelaysNoCommit` |
| Q6 | A team of 70 | `message.LargeTeamGetsItsMessagesInOrderWithoutTheSender` |
| Q7 | One key on two devices | `swarmnet.ExportOnTwoDevicesIsNamedOnBothAndAtTheCommandPost` |
| Q8 | Orders to a revoked handheld | `api.ReplacementOfARevokedHandheldGetsTheActiveMaydayAndResentOrders` |

## Pages, console and TAK

| | Fault | Tests |
|---|---|---|
| U1 | Persons share a mayday | `phones.test.js`: "gives the owner and a phone each their own mayday" |
| U2 | Private messages are shared | `phones.test.js`: "shows a private message only to its author and its recipient" |
| U3 | An assignee misses a movement or a withdrawal | `operators.test.js`: "tells an assignee where the sender has moved"; `console.AssigneeIsToldOfAMovementAndOfTheEnd` |
| U4 | A double tap acknowledges two | `operators.test.js`: "acknowledges only one of two maydays on a double tap" |
| U5 | An urgent message is out of sight | `operators.test.js`: "shows and counts an urgent message among many maydays" |
| U6 | A closure loses the position | `console.ClosedIncidentKeepsItsPositionAndItsLastClosure` |
| U7 | An acknowledgement undoes an assignment | `console.SecondOperatorUndoesNoAssignment`; `operators.test.js` |
| U8 | Open state depends on the latest 1,000 messages | `operators.test.js`: "keeps an unread answer and an unread message behind 2,000 later ones"; `tak.FloodOfReportsHidesNoEmergencyAndMakesFewMarkers` |
| U9 | A card covers its marker | `operators.test.js`: "keeps a mayday's marker and the banner of a lost command post visible on a tablet" |
| U10 | Equal names, a replaced token, a revoked phone's mayday | `phones.test.js`: "distinguishes two phones with one callsign", "asks before a pairing link replaces the owner's token" |
| U11 | Wrong counts and technical errors | `scans.test.js`: "counts the files that never become jobs", "without coverage, refuses scans"; `alerts.test.js`: "pairs two phones with one handheld" |
| U12 | Filters, Enter, a reload and a paused post | `operators.test.js`: "finds a team by its shown name"; `field-mode.js`: "a command post that was paused reports no partition" |

## Outside formats and devices

| | Fault | Tests |
|---|---|---|
| X1 | MAVLink signing | `autopilot.GroundStationWithALaterClockDoesNotSilenceTheAutopilot`, `autopilot.PassphraseAlsoGivesTheKeyOfQGroundControl` |
| X2 to X4 | Missing or wrong ground positions | `executor.CameraFilesGiveAPositionOrTheReason`, `thermal.PoseIsReadFromEachVendorsProperties` |
| X5 | Valid JPEG files are refused | `jpegrows.EveryScanLayoutGivesThePictureOfTheBaselineFile`, `jpegrows.FileWithoutHuffmanTablesUsesTheStandardOnes` |
| X6 | A decimal comma; a decomposed name | `field.InvalidConfigurationNamesTheCause`, `flight.DroneNameMatchesInEveryUnicodeForm` |
| X7 | Two reports of one watched file | `cli.StalledOrMovedFileIsScannedOnceAndTheTableSurvivesARestart` |
| X8 | CASEVAC; a post without a team | `tak.EditedCasevacRequestHasOnlyItsNewCounts`, `tak.MarkerOfACommandPostWithoutATeamReachesAllHands` |
| X9 | Host names, callsigns, enrollment, idle TAK clients | `httpserver.CertificateCoversAHostNameInAnyLetterCase`, `identity.CallsignThatSpellsAnIDSelectsIt`, `identity.DeviceListDoesNotEnrollARevokedDeviceAgain`, `tak.IdleDevicesYieldToANewOne` |

## Loosened tests

[test-changes.md](test-changes.md) has the verdicts.

| | Loosened | Tests |
|---|---|---|
| V1 | A second result after a rollback | `checker.CheckFindsEachViolation` |
| V2 | P5 by the measured rate | `report.P5AppliesToThePhasesWithinThePeakLoad`, `checker.CheckFindsEachViolation` |
| V3 | Picked overload seeds | `overload.RandomOverloadTrials`, with seeds 13, 17, 21 and 25 |
| V4 | 32 s for a backlog | `simulator.BacklogFillsALongPath`: 8 s on 20 seeds |
| V5 | Liveness limits | `link.RandomLossCausesNoBreak`, `link.BreakReturnsUnacknowledgedDatagramsAndLinkResumesWithoutHandshake`, `link.IdleLinkBreaksWhenBeaconsStop`, `link.RepeatedStallsOfAProcessBreakItsLinksOnlyOnce` |
| V6 | Goodput and delay limits | `link.GoodputOfASharedChannelStaysFlatAsFlowsAreAdded`, `link.LinkCostsOnlyItsPhysicsThreeSecondsAfterAChange`, `link.IdleLinkFollowsAChangeOfDelay` |
| V7 | Injected parameters | `predict.RecedingAndSilentLinksAreLessLikelyToSurvive` |
| V8 | Repair limits, leases, `unknown` after a refusal | `custody.SurvivorRepairsAfterEachLoss`, `job.DamagedLedgerIsRepairedFromMemory`; `test_rules.py`, `test_field_rules.py` |
| V9 | Grants as control traffic; the timer of refusals | `job.GrantLeavesOnlyAfterItsTokenIsSynced`, `workload.RefusalThatTheServiceReturnsLateIsRecordedLate` |

## Jobs

| | Fault | Tests |
|---|---|---|
| J1 | Urgent jobs make accepted ones fail | `simulator.AdmittedJobsMeetTheirDeadlinesUnderAnyMix`; field `mix`, `saturated_processor` |
| J2 | Late refusals in a burst | `api.EveryRequestOfABurstIsAnsweredAndNoAdmittedJobIsRefused`, `api.SlowImageHoldsUpNoOtherRequest`; field `burst` |
| J3 | Work is estimated by bytes | `executor.EstimateFollowsPixelsAndNotBytes`, `simulator.LateJobsDoNotKeepIdleDronesFromAStandardJob` |
| J4 | 3,000 progressive scans | `thermal.ProgressiveScansAreLimited`, `thermal.EveryDecoderStopsSoonAfterCancellation`; field `bad_images` |
| J5 | One image kills every drone | `executor.LargestTemperatureImageFitsTheMemoryLimitAndYieldsWhileItIsDecoded`, `job.JobThatKillsItsExecutorFailsAfterTwoTries` |
| J6 | Keys are forgotten | `api.JobsAndKeysOutlastManyLaterJobs`, `message.KeysAndStatusesLastAndLeaveMemory`; field `keys` |
| J7 | A stalled disk | `simulator.DroneWithAStalledDiskIsAvoided`; field `stalled_disk` |
| J8 | A rollback changes an outcome | `job.StaleLedgerAdoptsItsOutcomeAfterALongAbsence`; field `rollback`, `full_offline` |
| J9 | A grant leaves before its sync | `job.GrantLeavesOnlyAfterItsTokenIsSynced` |
| J10 | A duplicated bid | `job.DuplicateBidDoesNotEndTheRound` |

## Messages

| | Fault | Tests |
|---|---|---|
| M1 | An unread mayday is deleted | `message.FullInboxDeletesNothingUnreadAndTakesUrgentMessages`; field `unread_inbox` |
| M2 | A mayday behind a full outbox | `message.MaydayIsStoredBehindAFullOutboxAndOutlivesItsSender`, `message.HeavySendersWithAbsentRecipientsDelayNobodyElse`; field `backlog`, `full_outbox`, `lagging_team_mate` |
| M3 | A backlog is stored slowly | `simulator.BacklogIsStoredAndDeliveredAtTheRateOfTheLink` |
| M4 | Goodput collapses | `simulator.GoodputToOneRecipientIsFlat`; field `unread_inbox` |
| M5 | No delivery without GPS | `simulator.MessagesMaydaysAndJobsNeedNoGPS`; field `no_positions` |
| M6 | A permanent partition | `simulator.ShuttleCarriesMessagesAndReceiptsAcrossAPermanentPartition`; field `partition` |
| M7 | A revoked handheld | `api.RevokedHandheldSaysSoAndCannotBeAddressed`, `identity.RevokedHandheldOpensOnlyEarlierGroupMessages`; field `revocation` |
| M8 | A cursor ahead of the inbox | `api.CursorAheadOfTheInboxReplaysNothingThatTheReaderHad`; field `rollback` |

## Field mode

| | Fault | Tests |
|---|---|---|
| F1 | A step in delay | `simulator.JobsSucceedWhileTheLinkDelayRises` |
| F2 | A link slower than its configuration | `simulator.SlowUploadIsAdmittedIfItFitsTheDeadline`; field `narrow_link` |
| F3 | Leases starve at 1 Mbit/s | `simulator.LeasesHoldOnANarrowLink` |
| F4 | Silent faults | `field.FaultsAreLoggedCountedAndShownByTheHealthEndpoint` |
| F5 | Absent peers fill the send buffer | `field.AbsentPeersLeaveTheSendBufferToPresentOnes` |
| F6 | Another vehicle is followed | `autopilot.VehicleThatWasHeardFirstIsNotFollowedForGood` |
| F7 | Stream requests and signing | `autopilot.DroneIsAComponentOfItsVehicleAndOnlyRequestsMissingMessages`, `autopilot.SigningWorksWithoutAClockAndRejectsOtherKeys` |
| F8 | A missing TAK interface | `tak.DataPackagesFollowAnInterfaceThatComesUpLater` |
| F9 | The 802.11s recipe | `swarmnet.RadioRecipeSuitsAMovingSwarm`, against mocks of `iw` and `ip` |
| F10 | Idle connections | `httpserver.IdleConnectionsYieldAndReservedOnesDoNot`, `tak.SilentConnectionsYieldToADevice` |
| F11 | A suspend stops the ages | `host.ClockIncludesASuspend` |
| F12 | SIGTERM to `simulate` | `swarmnet.SimulationOfALargeSwarmStopsOnASignal` |
