# Duplicates and overtaking after a handheld lost its disk

**Found by** reading the documented limits. The simulator's tests accepted both cases.

| How it showed | Cause |
|---|---|
| A recipient with an empty or restored disk got a message again | The sender or a drone had been away during the receipt. Other drones had its mark, but nobody asked them |
| The new messages of a sender with such a disk overtook its `stored` ones | The new disk cannot name them as predecessors, so the stream that was announced first won |

**Fix.** If the first message of a stream in a recipient's run is old, the recipient floods a mark query and waits two timeouts. It adopts any mark as its cursor. The query also makes every drone announce
what it holds for that recipient. The message then waits while a stream is arriving that the same person sent earlier.

| Option | Verdict |
|---|---|
| Fetch all marks at each start | A power cut would cause a flood for each handheld, and an answer from each drone with thousands of marks |
| Let each holder check before it delivers | Senders, partners, repaired copies and ferries would each need it, also for intact recipients |
| Let a restarted sender ask for its stored messages | It would have to delay its messages after every start, and drones cannot tell whose stream a copy belongs to |
| Check urgent messages too | A mayday that arrives twice costs less than one that arrives late |

**What no system can do.** A restored disk is identical to the disk of a handheld that was only switched off. If every record of the receipt is behind a partition, the reachable nodes are in exactly the state in which
the message was never delivered, and there they must deliver it. Likewise a sender with a new disk, whose stored messages are behind a partition, looks like one that never sent any. And if both drones and the
sender are lost, no copy exists. `message.TestKnownIssueMessageArrivesAgainWhileItsMarksAreOutOfReach` and `TestKnownIssueNewDiskOvertakesMessagesThatAreOutOfReach` show the first two.

**What is left by choice.** The query is sent once. A message that is under 10 s old and was sent after the recipient's start is not checked. Both the age and the order of two disks come from wall clocks,
because nothing else relates them. With wrong clocks the outcome can still be a duplicate or the wrong order, but never a loss.

**Cost.** A handheld that restarts or returns to waiting messages sends at most one query every 1.5 s, and the first ordinary message of each such stream waits 0.35 to 1.8 s on fast links.

**Tests.** `message.TestHolderThatMissedTheReceiptDeliversNothingAgainToALostDisk` and `TestReturningRecipientGetsTheMessagesOfALostSenderDiskFirst` fail without the fix.
