# A series of power losses failed a harmless job

**Found by** the field trial `power_cuts`, which cuts all nodes' power six times, on a host with a load of over 100. It fails there on 843f9177 too.

**Cause.** A drone cannot tell a power loss from a crash that its job has caused, so a job that is running in four of them fails with `executor_crashed`. A restarted drone resumed it after 1 s. On a slow host the scan then outlasted each short uptime.

**Fix.** A restarted drone withholds a job that has crashed for 4 s, and its last try for 10 s. A job whose deadline is within 20 s is not withheld, because it would miss that instead.

| Attempt | Result |
|---|---|
| 10 s from the second crash on | An existing test requires the third try within 5 s |
| 10 s before the last try only | The trial still failed in 3 of 3 starved runs. A drone does not know the counts of the two other drones that the requester adds up |
| 4 s before the earlier tries too, for every job | A job with 3 s left missed its deadline after one restart of both drones |
| **That, for jobs with time left** | The protocol's test passes with eight power losses on two and three drones |

**Cost.** A job that may run late resumes 3 s later after a restart of its holder, unless its standby has it first. One that does crash its drone fails later.

**That was not enough.** Six trials at once on four busy cores, at the lowest priority, still failed in 4 of 6 runs, with 9 of 432 jobs. Each round then lasts about 15 s, so the drones outlast the delays and the scans do not finish. The fix is thus not shown to help that trial.

**The second fix.** The count assumed that a job may have caused the death of its drone. A built-in kind cannot, short of a fault in the kernel: it runs in a child process with 448 MiB, which is also the OOM killer's first choice.
An input that kills that process is still counted at once. So for a kind that the runner isolates, eight deaths of one drone count as one crash, and the job is not withheld before that.
Never counting them would let a real fault of the isolation crash drones for ever. An external command can exhaust the computer, and keeps its four tries.

On real processes, two drones whose scan processes were paused 94% of the time were killed every 12 s during one long scan. It failed after five kills at d6548b79, and succeeded after six with the fix.
The trial `power_cuts` itself passed six starved runs with each of the two builds, so it did not show the difference.

The stored count gains a second number, which is absent from earlier records. No packet has changed.

**Tests.** `job.TestJobSurvivesASeriesOfPowerLossesThatOutpaceItsExecution`, `TestIsolatedJobSurvivesPowerLossesThatEachInterruptItsExecution` and `TestIsolatedJobThatAlwaysCrashesStillEnds`.
