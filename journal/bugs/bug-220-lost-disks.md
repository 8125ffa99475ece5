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

**What is left by choice.** The argument above does not cover these cases. Urgent messages are not checked. The query is sent once, so a lost one acts like a partition.
A message that is under 10 s old and was sent after the recipient's start causes no query, because every new stream would then cost a flood. Both the age and the order of two disks come from wall clocks,
because nothing else relates them. With wrong clocks the outcome can still be a duplicate or the wrong order, but never a loss.

**Cost.** A handheld that restarts or returns to waiting messages sends at most one query every 1.5 s, and the first ordinary message of each such stream waits 0.35 to 1.8 s on fast links.

**Tests.** `message.TestHolderThatMissedTheReceiptDeliversNothingAgainToALostDisk` and `TestReturningRecipientGetsTheMessagesOfALostSenderDiskFirst` fail without the fix.

## Gaps in the check

The third core tester, a model, showed the first two on real processes. The others were found by comparing the code with the argument above.

| How it showed | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| A recent message of a new disk overtook a stored one on the same drones | The check delayed only the old message | A recent message also waits while an earlier stream is arriving. A probe announces up to 16 streams of one handheld | `TestRecentStoredMessageOfANewDiskWaitsForAnOldOne` |
| An all-hands text arrived again 35 s after a restore | A pushed message was checked only in the recipient's first 30 s | That limit is removed | `TestRestartedSenderPushesNothingAgainToALostDisk` |
| A recent message overtook a backlog that was being delivered | As in the first row | As in the first row | `TestRecentMessageOfANewDiskWaitsForTheBacklogOfTheLostOne` |
| A message arrived again although its marks were in reach | A flood that the router refused counted as unanswered | It is sent again | `TestRefusedMarkQueryIsNotTakenForAnUnansweredOne` |

**Cost.** If a sender's clock is behind by more than the recipient's uptime, the first ordinary message of each of its streams now always waits for a check.

## A slow clock skipped the check

**Found by** the fourth core tester, a model. A recipient with a new disk started with its clock an hour slow, and got a text again although the drone with its receipt was in reach.

**Cause.** The message's age was negative, so it did not count as old. **Fix.** A message that is dated over 2 s in the future is checked too.

The test then showed a second cause. If a later message had started the check, a stale copy of an earlier one passed with it, because drones answer only with a mark that covers the queried message. The earlier message now restarts the check.

**Test.** `message.TestLostDiskWithASlowClockGetsNothingAgainFromAHolderThatMissedTheReceipt` fails without the fix.

**Cost.** If a sender's clock is over 2 s ahead of the recipient's, the first ordinary message of each of its streams waits for a check. A clock that is slow by about the message's real age still skips it.
`message.TestKnownIssueMessageArrivesAgainIfASlowClockMakesItSeemRecent` shows that. Only a check of every stream's first message would prevent it, at the cost of a flood and a delay for each.

**Regression.** The tester of this fix, a model, sent one all-hands text from a clock that was 3 s fast, and all 30 recipients flooded a query. A flooded message from the future is no longer checked, because a sender floods
only what it does not know to be stored. `message.TestAllHandsTextFromAFastClockCausesNoMarkQueries` fails without that. A slow recipient with a new disk can thus get a text again that a restarted sender floods again.
