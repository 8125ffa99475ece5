# The most crowded image failed, and waiting jobs blocked others

**Found by** the jobs tester and the devices tester, both models.

| How it showed | Cause | Fix | Test in `job` |
|---|---|---|---|
| A mosaic with about 500 people always failed with "the result has 56168 bytes" | One part of a split scan exceeded the limit of a result, and any error of the holder was final | After an error of a part, the holder executes the whole job | `TestPartWithAnOversizedOutputIsExecutedAsAWholeJob` |
| An idle drone refused everybody's jobs without end | The age of jobs that no neighbor would store counted as a wait for the radio | Only an input that is still being transferred to its planned partner counts | `TestJobsThatNeverGetASecondCopyDelayNoOtherJob` |
| After a restart, a camera's 256 waiting images took 100 s | Each job spent three retry tokens on queries to no drone | A job for which no drone answers is placed at once, and the placement returns its token | `TestWaitingJobsArePlacedSoonAfterARestart` |

Each test fails without its fix.

**Cost.** A job whose part fails is scanned twice.
