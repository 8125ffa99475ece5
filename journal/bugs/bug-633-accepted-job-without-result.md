# 633: An accepted job never got its result

Found by independent tests of access, of recorded histories and of scans, by a design review (the clock), and by the Wi-Fi trials (the circulating copy).

Invariant: an accepted job ends with its result or an explicit failure. Neither silence nor a wall clock decides it, and `unknown` needs a lost disk.

| It showed as | Cause | Fix |
|---|---|---|
| A job whose drones were revoked stayed `accepted` | Only a query that was sent counted as missed, and the router sends none to a revoked drone | The requester asks only drones that are not revoked, and counts a miss if none is left. In a recovery, a revoked drone counts like one that denies the job |
| A restart in another partition ended a job as `unknown` | 60 s of silence from any drones counted as a loss | An accepted job waits, `overdue`, until its own two drones answer or are revoked |
| A clock correction and a restart failed a job 2 s into 10 min | Its age came from the wall clock | A recovered job fails only by a lower bound of its age: that at its acceptance, plus the time since the start |
| A video stalled beside one drone | Frames with `allow_late` are never refused, so they never returned to an idle core | The handheld scans an `any` job that is pending for 2 s or has lost coverage, and commits the first result. The label is stored, so that outlasts a restart |
| 256 waiting jobs blocked local scans | The limit of open jobs applied to a job that has its outcome | It no longer does |
| The copy of a restored requester's job circulated | A release with an empty receipt overtook an offer, and was not remembered | A drone refuses offers of that item for 10 s |

## Options

- Failing a job after the 60 s of silence would also avoid `unknown`, but contradicts the first outcome if the disk is an older image.
- Closing the swarm's window on `no_standby` alone would strand the two frames that find that out, and does nothing when coverage ends.
- Remembering an empty receipt like any other was the first design of custody, and dropped the copies of a job that a later disk knew again. A refusal with a lifetime only delays those.

## Cost

After a restart, a job whose drones have no result can fail up to one deadline later than before. It shows `overdue` meanwhile. A job whose two drones are both lost for good stays open until
they are revoked. A job that the handheld takes back may be scanned twice.

## The flags after a step of the clock

A job that was in time read `overdue` and `late` after a forward step and a restart, and a late one read as timely after a backward step. A drone now tells a restarted requester how long it has had each job, by its monotonic clock.
The job is at least that old, and for a drone of the accepted pair, at most older by its time to acceptance. The requester keeps its wall clock's age if that lies within those bounds.

The drone's remaining time to the deadline would not do, because an `allow_late` job gets a new deadline with each placement. A field in the report would change a format, whereas earlier releases ignore the new packet.
It costs one datagram for each query of a restarted requester. `TestClockStepAtARestartChangesNoLateFlag` shows it.

No clock has measured the age if both drones have restarted too, or if none ever had the job, so the wall clock stays the only source then. It also is until a drone answers.

## Tests

`TestAcceptedJobEndsDespiteRevocationsClockStepsAndPartitions` (seeded), `TestClockStepAtARestartFailsNoJobThatIsInTime`, `TestLocalOutcomeNeedsNoRoomAndEndsAWaitingJob`,
`TestHandheldScansAJobThatTheSwarmDoesNotAdvance`, `TestOfferThatAnEmptyReceiptHasOvertakenLeavesNoCopy`.
`TestOverdueJobOfSilentDronesEndsOnlyOnceTheyAreRevokedOrDenyIt` replaces `TestOverdueJobIsUnknownIfNoDroneEverAnswers`, which required the bug.

## Two cases that no design fixes

A handheld cannot tell its own disk from an older image of it. On the image, an open job may already have an outcome, which only a drone knows.

**A job that was pending at a restart ends as `unknown` if a drone that may have it stays silent for 60 s.** There are three choices. A refusal is a second outcome if that drone has the tombstone of a success.
Waiting for its denial or revocation was built, as one condition in `tryEndRecovery`. It passed the package's tests and `TestRandomFaultTrials`, but the loss of one drone then left the job `pending` after 10 minutes, with
two others in range. `submit` would wait with it and never scan that image, whereas it repeats an `unknown` job. So it was reverted. The job was never accepted, and `unknown` is the only answer that is both final and true.
`TestPendingJobOfASilentDroneEndsAsUnknown` fails with that change.

**A job that was open at a restart is not taken back without coverage.** Letting `CompleteLocally` end a recovering job without a link was tried. A job that had succeeded before its disk was put back then got a second outcome, and ignored its tombstone
when coverage returned. Without a link, both histories look the same, so no timeout separates them. The swarm runs such a job again only after it has asked the drones in reach. A new submission with another key can be scanned on the handheld at once.
`TestRecoveringJobTakesNoLocalOutcomeWithoutCoverage` fails with that change.

## Open

- The revocations of drones are in the protocol's seeded test, and not in the random trials of `swarmnet simulate`. That was not attempted.
