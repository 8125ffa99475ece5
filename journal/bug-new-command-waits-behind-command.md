# A waiting command counted as running, and missed its deadline

**Found by** the fourth core tester, a model. Beside a command of 25 s, one of six accepted commands of 0.3 s never started and failed after 10 s, although its standby was idle.

**Cause.** A drone opened an execution for the job with the earliest deadline even while another command ran. The predictions take every open command for a running one.
The holder therefore promised the result in 0.3 s for ever, and would have ignored a claim of its standby.

**Fix.** A drone opens no second execution that cannot be interrupted. The job keeps its place in the queue, its prediction includes the running command, and its standby can claim it.
It also has no crash marker while it waits. An image of unknown size counts as such an execution too, and the runner never let one of those overtake another.

**Test.** `job.TestCommandThatWaitsBehindARunningCommandMovesToItsStandby` fails without the fix. The tester's script passed three of three times.

**Cost.** The waiting command syncs its crash marker only after the running one has ended, as all other waiting jobs do.
