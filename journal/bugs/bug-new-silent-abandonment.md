# The author of an abandoned message was not told

**Found by** a review of [an earlier fix](bug-new-recovered-status.md), by a model.

**How it showed.** A stored message was lost on its sender's disk and on both drones. With neither record, the sender abandoned it, and its author saw only a 404. With one record, it read `stored` for ever and blocked its stream,
although every drone could have denied having it.

**Cause.** The earlier fix removed the status of a recreated message, which had been the only report of the loss. It also left the absence poll to messages without records.

**Fix.** The poll covers every message without content, whether or not a later one waits. Before a message is abandoned, its author gets one notice. A message with one record then becomes `rejected`,
and lists the recipient as undelivered. A recreated message still has no status, since a client may have seen it `delivered`; the notice says "may not have reached" for the same reason.

The decision is synced one round before the stream is released. After a crash between the two, the sender would otherwise take the successor's cumulative receipt for the lost message's delivery.

**Cost.** Each abandoned message blocks its stream for 2 s longer. Its record lists the recipients that lack it. The notice cannot say what the message contained.

**Tests.** `TestMessageWithOneRecordAndNoCopyIsRejectedAndNeverReadsDelivered` and the five tests that call `requireAbandoned` fail without the fix.
