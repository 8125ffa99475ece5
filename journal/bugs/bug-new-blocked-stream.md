# A message that was lost everywhere blocked its stream for ever

**Found by** the second messages tester, a model, and by a review of the cost of [the previous fix](bug-new-displaced-message.md).

**How it showed.** The sender had lost both records of a delivered text, and the recipient and both drones had new disks. Two later texts read `stored` and never arrived. Losing both drones of an undelivered text had the same effect.

**Cause.** Only a copy, a receipt or a mark removed a message without content from its stream.

**Fix.** While the recipient answers and a later message waits, the sender asks all drones once a minute for a copy of a message without records. When every drone that is not revoked has denied it three times,
the sender announces the successor without a predecessor. One poll could miss a copy that moves between drones; three is a judgement, not a measurement.

**Wrong attempts.** The first version took silence for absence, after 1 minute to 1 hour, and reported the message as `rejected`.

- A review of the promises showed that one bad sector and a long partition then lost a message which the last release delivered. A message with one record therefore waits without limit again: `TestMessagesWithOneRecordOutlastALongPartition`.
- A tester of the latest fixes, a model, lost a mayday without records in a partition of 85 s. An urgent text passed it, and that text's cumulative receipt deleted both intact copies. No timeout is safe, so the drones must now answer: `TestMessageWithoutRecordsOutlastsALongPartition`.
- The state `rejected` could [follow `delivered`](bug-new-recovered-status.md).

| Rejected option | Reason |
|---|---|
| Undo the previous fix | A partition of seconds would lose a stored message again, and nobody would be told |
| Let the recipient or a drone time out | Neither knows that the content is lost, so every long partition would lose messages |
| Never abandon a message | An operator could not end the wait |
| Deliver the message late and out of order | That breaks the order, and needs receipts and marks that are not cumulative |

**What remains.** If the sender is lost too, or never has a path to the recipient, the stream still waits: `TestKnownIssueStreamBehindALostMessageWaitsForItsSender`.
It also waits for any enrolled drone that is destroyed or switched off, until that is revoked: `TestKnownIssueStreamBehindALostMessageWaitsForMissingDrones`.

Neither can be fixed while messages keep their order. In both tests, every running node receives exactly what it receives in `TestMessageWithoutRecordsOutlastsALongPartition`, where the two drones return with the message.
A rule that releases the successor in these tests therefore loses or reorders a stored message in that one. Without the sender, even a denial by every drone proves nothing, because a sender that is only
switched off may have the content (`TestCopyWaitsForAPredecessorThatOnlyItsAbsentSenderHas`). If that sender is revoked as well, a drone could safely release the stream; that is not built.
A mayday in such a stream does not wait, because [its recipient repeats it](bug-new-lost-repeat.md).

**Cost.** One datagram kind and three verdicts. A sender with a blocked stream floods once a minute, and every drone answers.

**Tests.** `lost_content_test.go` abandons messages after wiped disks and revocations, and keeps them in partitions.
