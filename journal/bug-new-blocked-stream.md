# A message that was lost everywhere blocked its stream for ever

**Found by** the second messages tester, a model, and by a review of the cost of [the previous fix](bug-new-displaced-message.md).

**How it showed.** The sender had lost both records of a delivered text, and the recipient and both drones had new disks. Two later texts read `stored` and never arrived. Losing both drones of an undelivered text had the same effect.

**Cause.** Only a copy, a receipt or a mark removed a message without content from its stream.

**Fix.** The sender counts the time for which the recipient answers while a later message waits. After a timeout it asks all drones three times. If none has a copy, it syncs that it has abandoned the message for this recipient,
and then announces the successor without a predecessor. The sync comes first because receipts are cumulative: the successor's would otherwise make the lost message `delivered`. The message ends as `rejected`, with an explanation.

The timeouts are a judgement, not a measurement. Without either record, the last release skipped the message silently after 5 s; now it waits for 10 minutes, or 1 minute before an urgent message.
With one record it still waits without limit. The first version abandoned that message after an hour. A review of the promises showed that one bad sector and a long partition then
lost a message which the last release delivered, so that part was undone. `TestMessagesWithOneRecordOutlastALongPartition` fails on that version.

| Rejected option | Reason |
|---|---|
| Undo the previous fix | A partition of seconds would lose a stored message again, and nobody would be told |
| Let the recipient or a drone time out | Neither knows that the content is lost, so every long partition would lose messages |
| Tell the drones while the recipient is absent | That deletes a message that blocks nothing yet, and whose drones may return first |

**What remains.** If the sender has one record, is lost too, or never has a path to the recipient, the stream still waits: `TestKnownIssueStreamBehindALostMessageWaitsForItsSender`.

**Cost.** Drones that return after the timeout deliver nothing. The progress record has one more optional field.

**Tests.** The tests in `lost_content_test.go` that abandon one message fail without the fix. The two that keep one guard against an early timeout.
