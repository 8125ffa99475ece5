# A post that was upgraded from b029730 during a scan lost its own findings

**Found by** an operator's tools tester, a model. One or two of twelve findings were in the post's inbox and at other posts, but never in its console.

**Cause.** The old log took a post's own messages from its inbox, and the new one takes them from its outbox. The migration skipped the whole outbox, including the messages that the old log had not yet applied.

**Fix.** The log remembers the last skipped message, and still takes those up to it from the inbox. Applying the whole outbox again could have reopened incidents that the old log had deleted.

**Test.** `console.TestPostKeepsItsOwnReportThatTheSecondFormatHadNotApplied` fails without the fix. **Cost.** One number in the log's summary.
