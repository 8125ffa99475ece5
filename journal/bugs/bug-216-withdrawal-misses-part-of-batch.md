# Bug 216: a withdrawal misses part of its batch

**Found by** the clients tester, a model. After `withdraw`, 10 of 30 false alarms stayed open at the post.

| Cause | Fix | Test |
|---|---|---|
| A resumed command put the present time into its label, while its earlier jobs kept the old one | With an idempotency key, the label derives from the key. `submit` prints every label that its reports have, and a video that is uploaded again adopts its jobs' label | `cli.TestBatchesHaveDifferentLabelsUnlessOneResumesTheOther` |
| A retry inherited the wish for a report, but not the withdrawal | It inherits both | `service.TestRetryOfAJobOfAWithdrawnBatchSendsNoReport` |
| A video's frame read the flag once, before a submission that could wait for long | It reads it at each attempt and again afterwards | `clips.TestWaitingFramesOfAWithdrawnVideoSendNoReport` |
| A video without a job yet gave 404 | It counts as part of the batch | The same test |

Inheriting the withdrawal, as suggested, was not enough. A job that was already refused when the batch was withdrawn had no report to withdraw, and was never marked. It is now, and a second
pass catches a retry that began in between.

A job that is first submitted after the withdrawal still reports. Users may reuse a label, and a lost report is worse than a false alarm.

**Cost.** The label of a command with `--idempotency-key`, or of a watched video, no longer shows the time. A withdrawal lists its batch twice.
