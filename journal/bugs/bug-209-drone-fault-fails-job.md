# A drone's own fault became the job's final error

**Found by** the jobs tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| 13 of 20 jobs of `damage-v2` failed on drones that offered `damage-v1` | Beacons carried the kinds in a Bloom filter | A beacon carries the digest of the kind list, and a neighbor asks for an unknown list. A drone never starts a kind that it lacks |
| A command that had finished in time "exceeded its timeout" | The timeout ran on while the drone was paused | It counts intervals of 100 ms, and a successful exit wins |
| One full temporary directory failed 20 of 20 jobs | A setup error was the job's error, and so was a kill by another process | The drone suspends the kind for 5 s and raises the fault `executor`. A killed command counts as a crash |
| Four graceful restarts gave `executor_crashed` | A stop left the count that is written before each execution | A draining drone takes that count back |

**The first fix was incomplete.** It tested the temporary directory with 64 KiB, after the command's files were deleted. A second tester left 200 KB free, and 12 of 12 jobs failed again.
The drone now also tests the directory before the deletion, and reads the command's standard error. Such a failure moves the job, but counts as a crash,
because an input that fills every drone's directory must end.

**The second fix caused a regression**, which the tester of the late fixes, a model, found. One input that filled an empty directory suspended its kind on the holder and then on the standby.
The idle swarm refused 12 valid jobs, and the failed job lost its standard error. The drone now leaves only that job to other drones, and suspends the kind after three such failures
with no success and less than 30 s between them. The drone that ends the job puts the standard error into its detail, but not into the fault, which others can read.

**That rule still failed valid jobs**, because three oversized inputs suspended the kind on every drone that tried them. Three such failures now only mark the kind as failing in the drone's kind list,
and plans prefer other drones. The drone suspends the kind only when a receipt shows that such a job succeeded elsewhere. `TestThreeOversizedInputsFailNoOtherJob` fails without this, and
`TestJobsAvoidTwoDronesThatRunOutOfSpace` without the preference.

**That change caused a regression**, which its tester, a model, found. Without the suspension, 12 s of a nearly full directory used up the tries of 57 of 60 queued jobs. While a kind is failing,
a job that can wait now waits for 5 s after each failure, or moves to a healthy neighbor. `TestShortLackOfSpaceFailsFewWaitingJobs` fails without this.

**That wait caused a second regression**, which the second network tester, a model, found. Each of 20 oversized inputs held the whole queue for 5 s, so valid jobs waited for over 45 s.
50b1cbf let first tries run at once, since a first try cannot fail its job. **It was undone.** Its tester showed that a lack of space for 2 s then used a try of every queued job, so four such faults
failed 9 of 60 valid jobs instead of none. A delay is the lesser fault.

**The delay is now fixed.** A waiting job gets one early try on each drone, in which a lack of space counts as no crash. Neither its failure nor its success changes the pace of the counted tries, so a short fault cannot
use up more of them than before. A job gets no early try while a neighbor's kind is healthy, because it would wait for that try instead of moving. A job that waits after its early try takes only idle time from then on, so that it causes no refusals.

On real processes with 20 oversized inputs queued, three valid `allow_late` jobs each took 0.2 s instead of over 10 s. Four faults of 2 s failed none of 60 valid jobs, as before.
In 72 simulated series of four faults of 1 to 12 s on slow drones, fewer valid jobs failed in total, although single series failed up to three more.
`TestBatchOfOversizedInputsDelaysNoValidJob` fails without this. `TestRepeatedShortLackOfSpaceUsesFewTries`, `TestSuccessOfAnEarlyTryUsesNoTriesOfOtherJobs` and `TestJobsOfAFailingDroneMoveWithoutWaitingForAnEarlyTry`
guard the three conditions. An oversized input now runs once more on each of its drones.

**That demotion was permanent.** It overwrote the job's deadline class, so after a fault of 1 s, ten accepted jobs got no turn for as long as other jobs kept the drones busy.
It is now a flag that ends when the kind stops failing, and `TestPostponedJobsFinishUnderLoadOnceTheirKindRecovers` fails without that.
Oversized inputs regain their rank too, until three have failed again. With 40 of them queued, 2 of 240 simulated valid jobs were refused instead of none.

**A wrong guess** was to let every job without a known crash run at once. A standby starts a job before it learns the holder's crash count, so 12 s without space on both drones failed 49 of 60 jobs.
`TestLackOfSpaceOnBothDronesFailsFewQueuedOrArrivingJobs` guards against that.

**Cost.** If every drone in reach has a nearly full directory, jobs with short deadlines fail with their standard error instead of being refused.
The beacon changed, in packet version 5. A new neighbor with other kinds can hold a job only after one more round trip.

**Tests.** These fail without the fixes: `TestJobRunsOnlyOnADroneWithExactlyItsKind`, `TestDroneThatCannotExecuteLeavesItsJobsToOthers`, `TestDeliberateStopsCountAsNoCrashes`, `TestOversizedInputFailsOnlyItsJob`,
`TestDroneThatRepeatedlyRunsOutOfSpaceSuspendsTheKind` and
`TestInputThatFillsEveryTemporaryDirectoryFails` in `job`; `TestFaultOfTheDroneIsNoErrorOfTheJob`, `TestPauseOfTheDroneExpiresNoTimeout` and `TestCommandThatRunsOutOfSpaceGetsAnotherTry` in `external`.
