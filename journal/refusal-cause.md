# A refusal after a restart names no cause

**Problem.** A pending record stored the latest obstacle, and a restart refused the job with it. The obstacle changes while a job is pending, so after a stalled disk or an older image
a refusal that a client had seen as `no_standby` read `upload_timeout`. [Waiting for the sync](restore-operation.md) had removed only the case of a working disk.

| Option | Result |
|---|---|
| Store the obstacle more often | A write in flight may or may not survive, and an image can be from any moment. It only narrows the window |
| Fix the reason at its first write, after 0.53 s | Exact, but every refusal in ordinary operation would name the obstacle of its first third. An image from before that write still needs a reason |
| Show a refusal only after its sync | Breaks the 2 s of P4 on a stalled disk |
| Refuse with `restarted`, which names no cause | Chosen. Only the incarnation that took the job ever chooses a cause, and its ticket does so once. Every later one repeats that from the disk or a tombstone, or names none |

**Wrong guess.** `restarted` had been rejected because it differs from what a client saw more often than the stored obstacle does. But it is never false, and the stored obstacle sometimes was.
The price: a job that no client saw refused no longer says what it had waited for. The rescuer page therefore submits it again, as after `no_coverage`.

The write of the obstacle is gone: 20 lines, and a sync for each job that is pending after 0.53 s. No packet type or duration constant changed.

`TestRefusalNeverShowsASecondCause` changes the obstacle four times, stalls the disk at random, and restarts from the disk or a random image. The checker now rejects two causes in any history.
The independent check allowed any reason after a stall and none but the first after a rollback; it now allows only the first or `restarted` in both.
