# Bug 627: a picture had fewer copies than its message claimed

**Found by** an independent test of delivery.

| How it showed | Cause | Fix |
|---|---|---|
| A photo showed `copies: 3`. After the loss of two drones and the sender, its picture gave 503 | The count was that of the message. The larger picture gets its third copy up to 1.8 s later, and its sender never learned of it | A drone tells the sender of a picture's third copy until that has synced the notice. `copies` is the lowest count, and 0 while a picture is queued |
| During `duplicate_key`, the wrong device confirmed a picture | Only the receipts of messages checked the fault | Both ask `duplicate.AllowsReceipts` |

**The notice** is a `kindReceipt` from a drone. An earlier release ignores that, whereas a new kind would make it drop the rest of the datagram.
The answer is a new kind, which only a drone that has sent a notice gets. With an earlier release at either end, a photo shows at most 2.

**Options.** A timer for each notice, as for messages, would make a drone send one record a minute for each picture of an absent sender. The notices to one sender share a timer and a packet instead.
A notice for each released picture would let more photos reach 3, but would add a datagram across the mesh to every picture. So a photo whose picture was delivered from two drones stays at 2.

**Cost.** Two records of 17 bytes on the air and one on the sender's disk, for each picture that waits. The eviction of a picture deletes one more key.

**Tests.** `service.TestPhotoShowsThreeCopiesOnlyWithThoseOfItsPicture` and `attachment.TestDuplicateKeyWithholdsTheReceiptsOfAttachments` failed without their fixes.
`attachment.TestThirdCopiesReachAnAbsentSenderAndOutlastItsRestart` covers the notices.
