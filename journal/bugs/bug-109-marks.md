# A stored message was never delivered after its predecessor's marks were lost

**Found by** the simulator's fault trials, and shown on real processes by the record tester, a model.

**How it showed.** Two messages of one stream were on two different pairs of drones. The recipient got the first, both handhelds lost their disks, and the first pair was
wiped 8 s apart. The second message stayed in custody for ever.

**Cause.** Only the mark of the first message can tell the new disk not to wait for it. Marks are not repaired, and the second pair asked for it only once the recipient was back.

**Fix.** A drone whose first copy for a silent recipient names a predecessor that it neither holds nor has a mark of asks for it every 1.5 s. It asks the drone that last
held the predecessor, or else its neighbors, and at a limited rate every drone. From then on the mark travels with the copy, and is not dropped from its page.

| Option | Verdict |
|---|---|
| Repair all marks like copies | Each drone would have to watch every drone that it ever shared a message with, for marks that are almost never needed |
| Flood the query in each round | Drones relay 20 floods a second, which a few hundred drones with absent recipients would exceed |
| Deliver a blocked copy after a timeout | It breaks the order when the predecessor is only behind a partition |

**Still open.** If a partition separates the two pairs until both drones with the mark are wiped, and both handhelds lose their disks too, the copy stays. The
surviving drones then cannot tell a delivered predecessor from one that is still behind the partition (`message.TestKnownIssueMarksAreLostBehindAPartition`).

That argument ends with the partition, so I considered delivering the copy once every enrolled drone has denied holding the predecessor. It is unsafe. Take a second history: the first pair is wiped at once before it delivers,
the sender is only switched off, and the recipient starts for the first time. Every running node then has the same state as in the first history. But here the sender returns and must deliver the first message before the second.
No rule serves both histories, and waiting is the one that deletes nothing. `TestCopyWaitsForAPredecessorThatOnlyItsAbsentSenderHas` runs the second.

**Cost.** One small datagram and its answer every 1.5 s for each pair of drones that share such a stream, and at most about two floods a second in the whole swarm. Replies have a new verdict.

**Tests.** `message.TestCopyOutlivesEveryDroneThatDeliveredItsPredecessor` fails without the fix. `TestLocatedPredecessorCostsNoFurtherFloods` bounds the cost.
