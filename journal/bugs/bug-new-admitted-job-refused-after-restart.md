# Two documents disagreed on an admitted job after a restart

**Found by** the core tester, a model. Two large jobs were still `pending` after 2 s, and were `refused` after their handheld's restart.
The terms of P4 said that such a job is never refused. The description of a restart said that it is, and the API says that a `pending` job may still be refused.

**Decision.** The system is right, and the terms of P4 are corrected. The client never saw `accepted`, so it sees one outcome and no state that goes back. The input was only in the handheld's
memory, so an unfinished upload cannot continue. No drone can finish that job, and P4 itself asks for its refusal within 2 s.

| Option | Why not |
|---|---|
| Store the admission, and end the job as `failed` | The job is lost just the same, and the client loses the hint to retry |
| Store the input, and resume the upload | That is `allow_late`. For every job it would add a write of up to 16 MiB to the 1.6 s of the admission |

**Test.** `job.TestAdmittedLongUploadIsRefusedWithinTwoSecondsOfARestart` states the behavior. It passed from the start, because no code changed.
