# Independent check of the promises

The testbed's checker was written and relaxed by those whose runs it judged, and it records inside the handheld's process.
`test/independent` is a second opinion by a model that wrote none of the system: a checker in Python with no shared code, and a
recorder of real HTTP clients. The same model read `custody`, `job` and `message` for ways to lose data.

**Reading found five bugs; no recorded violation was traced to a sixth.** Each needs a condition that no random workload creates.
A [second pass](#second-pass) by another model found six more, of which a recording later showed one. A third model
[reviewed that pass's rules](#third-pass), tightened four, and repeated the check on the final code.

## Promises

B is a rule on the output of `bench`, H a rule on an HTTP recording.

| Promise | Source | Rule | On |
|---|---|---|---|
| An acknowledgement follows syncs on two drones | P1, P3 | `two-drones`; `synced-before-acknowledgement` | B, H; B |
| An accepted job's outcome reaches its requester | P1 | `P1-outcome`, `P1-accepted-first`, `explicit-reason` | B, H |
| `allow_late` waits out overload, lost coverage and restarts | guarantees, api | `P1-allow-late` | B, H |
| One outcome per job, and a correct one | P2 | `P2-one-outcome`, `P2-refused-or-accepted`, `P2-correct`; `P2-executed` | B, H; B |
| A rolled-back requester adopts its earlier outcome | guarantees | `P2-one-outcome`, with no excuse | B, H |
| No restart or disk state reuses an ID | architecture | `unique-id`, `no-invention` | B, H |
| Acknowledged messages arrive, also without their sender | P3 | `P3-no-loss` | B, H |
| In order across direct, team, all-hands and urgent messages; once; unchanged | P3, messages | `P3-order`, `P3-no-gap`, `P3-no-duplicate`, `P3-content` | B, H |
| `stored` implies that every earlier message is stored or delivered | messages | `P3-acknowledged-prefix` | B, H |
| `queued` survives restarts; `delivered` is true | messages | `api-queued-arrives` | H |
| Only a receipt or a new pair releases a copy, also in a drain | architecture, deployment | `release-after-receipt` | B |
| A lost copy is replaced within 5 s | guarantees | `repair-time` | B |
| Refusal within 2 s; an outcome at the deadline; overload is refused, not failed | P4 | `P4-refusal-time`, `P4-decision`, `P4-deadline`, `P4-admission` | B, H |
| A job that is open at a restart is decided after 2 s of coverage | design, guarantees | `P4-refusal-time`, `P4-deadline`, `P4-restart-reason` | B, H |
| A crash costs a takeover, not the job | design, guarantees | `P1-takeover`, on jobs with a 60 s deadline | H |
| A refusal has a retry hint | design, api | `api-retry-hint` | H |
| 99% within 3 s on stable links | P5 | `P5-latency`, without the link trace | B |
| No start without a lease or under a fenced token; one job at a time | guarantees | `lease-valid`, `lease-token`, `one-job-at-a-time` | B |
| A `POST` is answered, and is then on disk; states only advance | api, storage | `api-answer`, `api-durable`, `api-state-order` | H |
| An idempotency key names one job or message, also concurrently and after a restart | api | `api-idempotent`, `api-key-conflict` | H |
| Cursors ascend, a stream resumes, and only a lost disk causes a gap | api | `api-stream`, `api-inbox`, `api-inbox-order` | H |
| One survivor report per positive scan | api | `api-survivor-report` | H |
| It reaches the team and the command post, and nobody else | api | `api-survivor-audience` | H |
| `delivered` and `undelivered` are true when they are read | api | `api-delivered`, `api-undelivered` | H |
| A job keeps its parameters, name and preview; the default deadline; `late` | api | `api-job-fields`, `api-preview`, `api-late` | H |
| Statuses, `Location` and `wait`; complete lists and history | api | `api-status`, `api-wait`, `api-list`, `api-inbox-history` | H |
| A wrong token, origin, host, parameter, recipient or size is rejected, and sends nothing | api, security | `api-rejection`, `no-invention` | H |
| Reported figures cover everything offered | testbed | `report-figures` | B |

`P2-correct` on B trusts the testbed's `correct` flag, and the lease rules trust the drone's own report. No rule covers the following
promises, so they rest on the project's own tests. Tests without a package are in `internal/testbed/simulator`.

| Promise | Source | Evidence |
|---|---|---|
| Synced writes survive power loss, torn writes and damage (SIGKILL keeps the page cache) | storage | `TestPowerCutEverywhereRightAfterAcknowledgement`, `store.TestRecoveryYieldsPrefixOfWrites`, `TestBadReplicaDoesNotSpreadLoss` |
| A damaged ledger record or page of marks is written again | guarantees | `job.TestDamagedLedgerIsRepairedFromMemory`, `message.TestDamagedMarkPageIsRewrittenFromMemory` |
| A full or stalled disk refuses, and nothing is evicted | design, storage | `TestFullStoreRefusesAndRecoversAutomatically`, `store.TestStalledDiskBoundsTheQueue`, `TestNothingExpiresSilently` |
| Quotas and retention; an absent recipient blocks nobody else | design, messages | `custody.TestQuotaAndCapacityRefuseThenRecover`, `message.TestTeamWithAnAbsentMemberCannotFillTheOutbox`, `message.TestRetentionBoundsInboxAndHistory` |
| No copy leaks after a partition or from a stale disk | design | The final state of each random trial; `custody.TestSupersededCopyIsDropped` |
| Reservations expire | design, architecture | `job.TestReservationExpiresWhenItsRequesterFallsSilent` |
| The ledger rejects a stale token; a holder stops when its lease lapses | design | `TestResultUnderStaleTokenIsFenced`, `TestHolderPausedPastTakeoverDoesNotContinue`, the model |
| A rejected send leaves no gap; an urgent message lifts its stream; backlogs are paced | design, messages | `message.TestFullSenderDiskRejectsWithoutBlockingTheStream`, `message.TestUrgentMessageLiftsItsStreamPastCongestion`, `message.TestUnansweredTrafficDoesNotGrowWithTheBacklog` |
| Marks move with the copies that depend on them | messages | `message.TestMarkMovesWithTheCopyThatDependsOnIt`, `TestMarkMovesWithALaterCopyOfItsStream` |
| A storm does not raise control traffic; a hotspot is refused before its upload | design, link | `TestControlBudgetHoldsUnderBadInputAndLinkFlips`; the `storm` and `hotspot-overload` figures in `docs/performance.md`, where the second is partly missed |
| A revocation frees the copies of jobs and messages | guarantees, messages | `job.TestJobOfRevokedRequesterIsReleased`, `message.TestRevocationReleasesCopiesWithoutClaimingDelivery` |
| Radio security, enrollment and the TAK gateway's certificates | security | The table in `docs/security.md` |
| Stored data of version 1 opens after an upgrade | deployment | `store.TestVersionOneFixtureIsReadable`, `message.TestSingleMarkRecordsAreConvertedToPages` |
| A drone hands over before it lands | design, deployment | `autopilot.TestLowBatteryNeedsThreeSecondsAndEndsWithANewBattery`, `TestDrainedCustodiansHandOverBeforeTheyLeave` |
| A failing job kind fails only its job | job-kinds | `executor.TestPanicFailsOnlyItsJob`, `executor.TestRunnerOffersCommandsAndSurvivesTheirCrash` |
| Positions, markers, maydays, TAK's replay, incidents, the pages and exit codes, none of which the recorder uses | api, tak, console, rescuer, cli | `tak.TestReconnectionGetsMapStateAndOnlyMissedChat`, `console.TestIncidentsFollowTheInboxAndOutliveRestartsAndRetention`, `cli.TestCommands`, `test/interop` |
| Urgent jobs go first; placement prefers links that last | design, architecture | `job.TestUrgentJobOvertakesTheQueue`, `job.TestPlacementPrefersDurableLinks` |
| A job survives the loss of both drones, and a message does through its sender | guarantees | `job.TestJobIsPlacedAgainWhenBothDronesDie`, `message.TestSenderRedeliversWhenBothCustodiansAreLost` |
| A restart is noticed, routes avoid a break, and no stale route stays | link, routing | `link.TestRestartIsReportedAsNewIncarnation`, `route.TestDatagramsInFlightAreReroutedAroundABreak`, `TestCentralDroneKilledLeavesNoStaleRoutes` |
| A data directory is locked; one of an unknown version is left untouched | storage, deployment | `host.TestStoreIsLockedAndSurvivesReopen`, `store.TestUnknownVersionIsRefusedAndUntouched` |
| Protocols do no I/O, and a simulation is repeatable | design, architecture | `stack.TestProtocolsImportNoSourceOfIOOrGlobalRandomness`, `TestTrialIsExactlyRepeatable` |
| An external command has a timeout, a memory limit and a minimal environment | job-kinds | `external.TestTimeoutKillsProcessGroup`, `external.TestRunEnforcesMemoryLimit`, `external.TestRunHidesEnvironmentAndRemovesWorkingDirectory` |
| An unreadable image is an error, and an unsuitable one has a warning | detector | `thermal.TestDecodeNamesCauseOfFailure`, `thermal.TestDecodeWarnsOfFalseColor` |
| Users' text stays text in pages, exports and terminals | console, cli | `test/interop`, `console.TestExportsKeepTextAsTextAndCoordinatesAsNumbers`, `cli.TestCommands` |
| Telemetry stays within its budget; only the latest position is sent | console, messages | `telemetry.TestReportsStayWithinTheBudget`, `presence.TestOnlyTheLatestReportIsSentAndKept` |
| A tombstone lasts 5 minutes, and a drone keeps at most 8,192 | guarantees | `job.TestTombstoneLastsFiveMinutes`, `job.TestOldestTombstoneIsDeletedBeyondTheLimit` |
| A long upload that was admitted in time is not refused afterwards | design, guarantees | `job.TestAdmittedLongUploadIsNeverRefused`, without a restart of the handheld |
| Inputs of up to 16 MiB cross the swarm | api, job-kinds | `job.TestLargestInputCrossesTheMesh`, on a fake network with no rate limit |
| 429 beyond 256 open jobs or 128 MiB of uploads; at most 1,024 connections | api | `api.TestJobBeyondTheOpenLimitAsksForRetry`, `api.TestUploadBeyondTheMemoryBudgetAsksForRetry`, `httpserver.TestConnectionBeyondTheLimitWaits` |
| The bounds of the reorder buffer and of the incident log | messages, console | `message.TestFullReorderBufferKeepsTheEarliestMessages`, `console.TestFullIncidentLogDeletesTheLeastRecentlyChanged` |
| At most 1,000 key agreements a second | security | `link.TestKeyAgreementsAreRateLimited`, which allows a burst of 50 more |
| Packets of another version are ignored | deployment | `link.TestPacketsOfAnotherVersionAreIgnored` |
| The hand-over at a service stop takes at most 10 s | deployment | `field.TestStopAbandonsTheHandOverAfterTenSeconds` |
| The drone sends no command to its autopilot | deployment | `autopilot.TestDroneSendsNoCommand` |
| An external command dies with its drone, and first when memory runs out | job-kinds | `external.TestCommandDiesWithItsDrone`; `external.TestCommandHasTheHighestOOMScoreAdjustment`, which reads the setting and exhausts no memory |

The last ten promises had no test until the [final runs](#final-runs). Each of their 15 tests fails under at least one mutation of the
code that it covers. Writing them showed two differences between the code and the documents at cecb8c5:

- The handshake limiter allows a burst of 50 on top of its rate, so the first second of replayed initiations caused 1,048 key agreements.
- If the handheld restarts during an admitted long upload without `allow_late`, the input is lost, and the job is `refused` with the
  reason `restarted`. The documents said that such a job can only succeed or fail.

The documents now state both.

## Method

The recorder runs 52 handhelds against `up --load` with 20 drones. It abandons or races a fifth of its `POST`s and repeats them
under their keys, drops inbox streams at random, plants its own rectangles in its own TIFF files, and finally reads everything again.
In 60 s, `scenario.yaml` has 15 pauses, 14 isolations, 3 drains, 2 wiped disks, a rolled-back one, a destroyed drone, a power cut of
six drones, a partition, a storm and clock skew. Handheld groups go offline for 42 s, restart three times, lose their disks or die for good.

`test_rules.py` doctors correct records in 116 ways for 55 rules, and fails if a rule has no such case. A binary without the partner's
confirmation, the duplicate cursor and the job's idempotency lookup gave 326 violations of `synced-before-acknowledgement`,
323 of `P3-no-duplicate` and 40 of `api-idempotent`.

## Bugs

Each was reproduced by a test that failed first, and is fixed.

| Bug | Cause | Test |
|---|---|---|
| An acknowledged message was silently lost | After damage to its outbox record, the restarted sender sent the successor with no predecessor, and the recipient's cursor passed it | `message.TestStoredMessageSurvivesTheLossOfItsOutboxRecord` |
| An outcome vanished, and a retry ran the job again | The ledger pruned by submission order, so an `allow_late` job behind 1,000 later ones went right after it finished | `job.TestRetentionCountsFromTheOutcome` |
| An accepted `allow_late` job never finished | Its holder died and its custodians lacked the job's kind, but their reports kept the requester waiting. Fixing that alone was not enough: the old pair outranked each new upload, and an ingress kept its old partner | `job.TestJobIsPlacedAfreshWhenItsRemainingDronesLackItsKind` |
| An `allow_late` job was refused after a restart | The disk refused the write with the input, and a later small write marked the job durable | `job.TestLateJobIsDurableOnlyWithItsInput` |
| `POST` answered 202 for a job that was not on disk | It awaited a deletion, which succeeds on a full disk | `service_test.TestSubmissionFailsWhileTheDiskRefusesTheJob` |

The documents promised too much or omitted a condition in ten places, now corrected. The main ones: the API named 8 KiB for all
hands instead of 4; a standby grants itself a 2 s lease; and a recipient's lost disk can strand acknowledged messages if the sender
and the marks are lost too.

## Earlier relaxations of the checks

| Change | Verdict |
|---|---|
| A fenced token counts within one incarnation | Kept. Fences are not stored, and safety does not depend on them |
| A recipient with a lost disk may get a message again | Too wide: order restarted with each disk, and a stale disk could repeat a message that it still had. Both are violations now; the second only in the simulator, which sees the disk |
| Trials allow a second decision after a lost disk | Too wide: it covered empty disks, and outcomes that the snapshot held. Both are violations now |
| A job of a paused and then killed handheld may have no outcome | Kept. The same commit added the exact check of durable jobs |
| Named tests commit with no sync interval | Harmless. They also pass with the default 16 ms |
| `go test` runs 80 trials instead of 100 | Hides nothing. Seeds 0 to 999 pass the stricter checks |
| The simulator tells inbox entries apart by cursor and message | Stricter. It also shows that a stale disk with a clock set back reuses cursors, which `docs/api.md` now says |
| Drained custodians return before the final check | As strict, because their disks are empty |

## Wrong guesses

- The first lease rule allowed the documented 400 ms and found 32 leases of 2 s. They were takeovers, so the document was wrong.
  The rule then allowed 2 s after a takeover, which was [too wide](#review-of-the-rules).
- The first P5 rule counted jobs that were uploaded to a drone whose mesh links were cut. Those links are not stable, and the rule
  then left such refusals out, which [hid a weakness](#review-of-the-rules): the requester kept waiting for an ingress that had the
  input but no standby, and did not try another drone.
- The first recorder repeated a `POST` on a wiped handheld and did not await the new job, which looked like two missing outcomes.

## Runs

| Commit | Run | Result |
|---|---|---|
| 5262d53 | `bench`, seed 4101: 546 jobs, 8,162 messages | Pass, after the two changes of rules above |
| 047b41f | HTTP, seed 4101: 609 jobs, 5,009 messages | Only the recorder's own two false alarms |
| The first four fixes | HTTP, seed 4102: 597 jobs, 4,470 messages | Pass |
| b48f01b | Simulator, seeds 4201 to 4204, 2 jobs/s per drone and 700 messages/s | Pass. The testbed's P5 rule, which includes the time around faults, gave 99.17, 99.30, 99.25 and **98.76%** |
| b48f01b | HTTP, seed 4103, at the lowest priority on a machine at three times its capacity | **Three refusals seen after 2.02 to 2.36 s.** The ledger committed them after 1.60 to 1.62 s. At those moments the streams of all handheld processes lagged by 0.3 to 2.3 s, which points at the recorder. No other violation |
| 2f94f52 | HTTP, seed 4103 again, with the machine at its capacity: 558 jobs, 5,017 messages | Pass |
| 2f94f52 | `bench`, seed 4104, all jobs `allow_late`: 1,378 jobs, 32,999 messages | Pass |
| After the protocol freeze | `bench` of `storm`, `hotspot`, `hotspot-overload` and `single-radio` at full size, seed 41, 120 s each | Pass, and the recomputed figures equal the reports |
| 809ba35 | `bench`, seed 4106: 576 jobs, 8,151 messages | Pass. The testbed's P5 rule **fails** with 98.67% (445 of 451) |
| 809ba35 | HTTP, seed 4105, machine at twice its capacity: 567 jobs, 3,455 messages | **Fail**; see below |
| 809ba35 | HTTP, seed 4107, machine at three times its capacity: 555 jobs, 4,629 messages | **Fail** of `P4-refusal-time` alone; see below |

### The failures of the last recordings

No rule was changed to excuse them.

- **Four acknowledged messages never reached the client of h46** (seed 4105). The recorder was 5 s behind on that stream. Each
  sender saw `delivered` 0.3 to 3.1 s before h46 was killed and its disk rolled back by 6 s, so they were lost unread with that disk,
  as documented. The same lag explains the gap, and two entries of the old disk that were read after the restart.
- **Ten refusals in seed 4105, and one in 4107, were seen after more than 2 s.** The ledger committed them within 1.65 s. The record
  cannot tell the recorder's delay from the HTTP server's. So P4 is confirmed at the ledger, but at an HTTP client only on a
  machine that is not overloaded.
- **One refusal with the reason `restarted` took 2.8 s** (seed 4107). The job was open at its handheld's restart, which is a
  documented exception. The checker misses that when only the repeated `POST` gets a response.

The recorder ran all clients in one Python process, and was the first thing to fall behind.

### The same seeds on an idle machine

To separate the recorder's lag from the product, both recordings were repeated once on 809ba35 with nothing else running.

| Seed | Result |
|---|---|
| 4105: 560 jobs, 5,049 messages | Pass |
| 4107: 552 jobs, 5,030 messages | **Fail** of `P4-refusal-time` for one job of 50 refused |

That job was open when its handheld was killed, and was refused with the reason `restarted` 2.25 s after the repeated `POST`. It is the
documented exception above: a restarted handheld asks the drones for 2 s before it decides. The second pass replaced the rule.

## Second pass

A second model, which wrote neither the system nor the first checker, listed the promises again and added 14 rules.

### The recorder's lag

| Option | Result |
|---|---|
| One process with about 250 threads | Up to 5 s behind, and the record could not show it |
| An event loop per process | Not built. One probe would see every delay, but the standard library has no asynchronous HTTP client |
| One process per handheld (chosen) | Worst lag of a run: 18 ms at a load average of 13 on 32 cores, and 33 to 127 ms at 55 to 87 |

A sleeping thread measures how late it wakes up. That misses a reader that has a backlog, so each read also takes the age of its bytes from
the kernel's receive timestamp. A slow server raises neither. The limit of 100 ms was set before the first run: once in a request and once in
its response, it takes half of the 0.4 s between the ledger's refusal and P4's limit. A record above it was `INVALID` whatever else it showed,
until the [third pass](#third-pass).

### Review of the rules

| Rule | Verdict | Commit |
|---|---|---|
| P4 for a job that is open at a restart | Wrong in both directions. The design requires the handheld to ask before it decides, so seed 4107 was a false alarm; but a job whose first `POST` was answered had no limit at all. The limit is now 2.5 s of unbroken coverage, which starts 0.5 s after the restart or at the end of a recorded gap. The job must have been created before the restart, no earlier than the client's first attempt, and not be overdue at the kill | 2082b49 |
| A 2 s lease after a takeover | The design lets a standby take over without the requester, and nobody can renew that lease, so the amendment is justified. But it allowed a fresh 2 s at every later start, even after a restart. The lease must now end 2 s after the takeover, plus 100 ms for the audit's timestamps | e0cb3cd |
| P5 without refusals at a drone with a recent fault | Not justified, and removed. It selected on the outcome, since a success at that drone counted; it covered every kind of fault; and the requester's other links were stable | ff9ec58 |
| `P4-decision` within 1 s of a kill | Too wide for recordings, where an answered `POST` is on disk | f2ce01d |

The restart limit trusts the handheld's own `submitted_at`, within the client's bounds, and its own list of drones. P5 still trusts the
reasons `no_coverage` and `no_standby`.

### Bugs

Each was reproduced by a test that failed first.

| Bug | Cause | Test |
|---|---|---|
| A survivor report was never sent | The disk refused the job's record, the repeated `POST` succeeded without it, and the handheld restarted | `service_test.TestReportSurvivesARefusedSubmissionAndARestart` |
| A delayed survivor report was never sent | Its retries kept a recipient that had been revoked | `service_test.TestDelayedReportIsSentAfterTheRevocationOfATeamMember` |
| A repeated team message got 422 | The idempotency check compared the team's current members | `service_test.TestRepeatedTeamMessageIsFoundAfterARevocation` |
| A rolled-back job got a second outcome although its tombstones were in reach | The 2 s of asking were elapsed time, which a pause used up. Shown only with the test harness's links | `job.TestStaleLedgerAdoptsItsOutcomeAfterAPauseInTheRecovery` |
| An on-time result became `late` after a rollback | The adoption computed the flag again | `job.TestAdoptedResultIsNotMarkedLate` |
| An adopted refusal had no retry hint | Only the handheld's own refusals got one | `job.TestAdoptedRefusalHasARetryHint` |

### Runs

Every run is listed, and no seed was repeated. H is a recording; B is `bench` of `scenario.yaml` at 38 jobs/s. The machine has 32 cores.

| Seed | Code | Run | Load average | Result |
|---|---|---|---|---|
| 5000 | 8d4021a | H, old recorder and rules: 588 jobs, 4,716 messages | 52 | Pass |
| 5001 | 8d4021a | H, old rules: 556 jobs, 4,947 messages | 78 | Pass; lag 39 ms. It also passes the new restart limit |
| 5002 | With the isolated ingress fixed | B: 2,081 jobs, 8,136 messages | 13 | Pass |
| 5003 | The same | H: 695 jobs, 5,109 messages | 87 | **Invalid**: two processes lagged by 123 and 127 ms. No other rule was violated |
| 5004 | f2ce01d with five bugs put in | H: 690 jobs, 5,047 messages | 56 | Fails as intended: a 4 s recovery (1 of `P4-refusal-time`), `stored` shown as `delivered` (70 of `api-delivered`, 547 of `api-undelivered`), no `late` (62), no retry hint (163), reports only to the requester (847) |
| 5005 | ded5820 | H: 751 jobs, 5,190 messages | 68 | Pass; lag 33 ms |
| 5006 | ded5820 | B, all jobs `allow_late`, 40 s of drain: 2,135 jobs, 38,273 messages | 61 | Pass |
| 5007 | ded5820 | H: 676 jobs, 4,947 messages | 55 | **Fail** of `api-late`; lag 92 ms. A result that took 321 ms read `late` after its handheld's rollback: the bug above |
| 5008 | 5bba5a4 with the three job fixes | H: 681 jobs, 4,913 messages | 13 | Pass; lag 18 ms |
| 5009 | The same | B: 2,118 jobs, 38,418 messages | 13 | Pass. The testbed's P5 rule **fails** with 98.97% (1,633 of 1,650) |

In seed 5009, 19 jobs took more than 3 s or had no result for another reason than `no_coverage`. The requesters of 16 were killed while the
job was open, and the other three were refused as a group came back from 42 s without a radio. The testbed's P5 rule counts a job whose
requester is killed later, and this scenario kills handhelds six times a minute, so that rule is at its limit here: 99.28% in seeds 5002 and 5006.

## Third pass

A third model, which wrote neither the system nor any earlier rule, compared each rule that the second pass changed with its
predecessor and with the design. Each tightening has a doctored record that the previous rule accepted. No rule was loosened.

| Change | As strict as before? | Justified? | Tightened |
|---|---|---|---|
| P4 at a restart (2082b49) | Stricter where the first `POST` was answered, which had no limit. **Looser** where only a repeated `POST` was, as in seed 4107: from 2 s to the end of the recovery | Yes. The design has a restarted handheld ask before it decides, and the old rule meant to exempt such jobs. The 2 s of asking are the product's choice, not the design's | The limits counted from the answered `POST`, so "not overdue at the kill" was always true for a repeated one, and a first `POST` that timed out cost nothing. They now count from the job's creation. An empty disk gets no exception |
| Takeover lease (e0cb3cd) | Stricter for every record | Yes. The design has the standby take over without the requester; it names no length for that lease | A fence now ends the 2 s |
| P5 without the exclusion (ff9ec58) | Stricter: it only adds late jobs to the sample | Yes. P5 exempts unstable links, not refusals | No |
| A decision for every answered `POST` (f2ce01d) | Stricter | Yes. An answered `POST` is on disk | No rule examined a `POST` that was never answered. `api-answer` does |
| `INVALID` (23a0bee) | Stricter for a record with no violation. **Looser** for any other: a second outcome or a wrong result became `INVALID`, with the advice to run again | Only the first half. Lag can hide a late refusal, and causes no wrong result | Any violation is `FAIL` again. `INVALID` replaces only `PASS` |

Two things still rest on the product's word, because a recording has no link trace. A handheld that reports no drones after its restart
has no time limit until it reports one. P5 leaves out `no_coverage` and `no_standby`; the testbed's rule, which reads the trace, does not.

The list of promises lacked several of the design's and those that were added since 8d4021a; they are in the second table under
[Promises](#promises). Every test that `docs/guarantees.md` and `docs/security.md` name exists. `docs/guarantees.md` omitted that
a restarted handheld without coverage leaves its jobs open, the limit on tombstones, the shared quota of messages with several
recipients, and that a revocation ends P1 and P3 for that handheld.

## Final runs

A fourth model repeated the check on 6fb64af, and a fifth on 38f553b, the one fix that followed. Neither wrote any of the code or
changed a rule, limit or workload. An earlier attempt at the seeds of 6fb64af was interrupted, and its output was lost unread.
These runs were made once each, one after another, on an otherwise quiet machine with 32 cores. B is at 38 jobs/s and
700 messages/s. The load average is that of the run's last minute.

| Seed | Commit | Run | Jobs | Messages | Fault events | Load average | Recorder lag | Verdict |
|---|---|---|---|---|---|---|---|---|
| 4107 | 6fb64af | H | 653 | 5,095 | 64 | 17 | 21 ms | Pass |
| 6001 | 6fb64af | H | 710 | 5,143 | 64 | 20 | 12 ms | Pass |
| 6002 | 6fb64af | H | 668 | 5,226 | 64 | 18 | 29 ms | Pass |
| 6003 | 6fb64af | B | 2,066 | 38,275 | 64 | 13 | No recorder; emulator lag p99 2 ms | Pass. The testbed's P5 rule passes with 99.31% |
| 6004 | 38f553b | H | 694 | 5,168 | 64 | 16 | 11 ms | Pass |
| 6005 | 38f553b | H | 689 | 4,954 | 64 | 17 | 11 ms | Pass |
| 6006 | 38f553b | B | 1,992 | 38,568 | 64 | 12 | No recorder; emulator lag p99 2 ms | Pass. The testbed's P5 rule passes with 99.57% |

Each run had 15 pauses, 14 isolations, 5 kills, 11 restarts and 3 drains of drones; 6 kills, 5 restarts and one radio outage of
handheld groups; a partition and its end, a storm and a clock skew. The checker is the same in both commits, and its 6 unit tests pass.

- On each commit, each of the 55 rules examined at least one case. The per-job rules with the fewest were `P4-restart-reason`
  (6 jobs on 6fb64af and 2 on 38f553b; none in seeds 6001, 6002 and 6005) and `P1-allow-late` (19 and 11). Only seeds 6003 and 6006
  exercise the rules for B, P5 among them.
- Eight refusals took more than 2 s: 3.9 to 4.3 s, two in seed 4107, four in 6003, and one each in 6004 and 6006. All have the reason
  `restarted` and are within the documented exception.
- Ten jobs have no outcome, four on 6fb64af and six on 38f553b. Each was submitted within 0.4 s of a kill of its requester that is
  beyond the conditions: in eight cases the disk was wiped or rolled back, and in two (seeds 6004 and 6006) the requester never restarted.
- One job of seed 6003 failed at its deadline. The failures in the recordings, 53 on 6fb64af and 43 on 38f553b, are the recorder's
  deliberately invalid images.

The fifth model also read 38f553b, and found no way for its marks to release an undelivered message or to make a recipient skip or
reorder one. A drone sends only a mark from its own table, for the same sender incarnation and recipient, and a receipt already covers
every earlier message of its stream. The marks go in one unacknowledged datagram, for at most 64 recipients of a copy. A mark that is
not passed on can leave successors in custody, but releases nothing.

The comparison with the design, the README and `docs/` added the last 19 rows of the second table under [Promises](#promises).
Ten of them had no test at the time.
