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

**Open.** Six trials at once on four busy cores, at the lowest priority, still failed in 4 of 6 runs, with 9 of 432 jobs. Each round then lasts about 15 s, so the drones outlast the delays and the scans do not finish. The fix is thus not shown to help that trial.

**Test.** `job.TestJobSurvivesASeriesOfPowerLossesThatOutpaceItsExecution`.
