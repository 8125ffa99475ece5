# A waiting command counted as running, and missed its deadline

**Found by** the fourth core tester, a model. Beside a command of 25 s, one of six accepted commands of 0.3 s never started and failed after 10 s, although its standby was idle.

**Cause.** A drone opened an execution for the job with the earliest deadline even while another command ran. The predictions take every open command for a running one.
The holder therefore promised the result in 0.3 s for ever, and would have ignored a claim of its standby.

**Fix.** A drone opens no second execution that cannot be interrupted. The job keeps its place in the queue, its prediction includes the running command, and its standby can claim it.
It also has no crash marker while it waits. An image of unknown size counts as such an execution too, and the runner never let one of those overtake another.

**Test.** `job.TestCommandThatWaitsBehindARunningCommandMovesToItsStandby` fails without the fix. The tester's script passed three of three times.

**Cost.** The waiting command syncs its crash marker only after the running one has ended, as all other waiting jobs do.

**Both drones busy.** The tester of the fix, a model, ran long commands on two of three drones. Up to 11 of 20 accepted jobs failed beside the idle one, because a waiting job could only move to its standby,
and both drones kept telling the handheld that they could finish it. A drone now denies that if the job is predicted to be late and another job's running command alone takes too long for it.
The handheld then places the job again, as after the loss of both drones. They keep their copies, and still run the job if their commands end.
I did not apply this to every late forecast, because an overloaded swarm would then upload its accepted jobs again. It costs a further upload, and a job can run twice.
`job.TestJobMovesToAThirdDroneIfCommandsBlockBothOfItsDrones` fails without the fix.
