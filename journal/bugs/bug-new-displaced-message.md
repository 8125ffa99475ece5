# A later message displaced a stored one whose outbox records were both damaged

**Found by** reading the design; it was a documented limit. The sender no longer knew the message, so its successor named no predecessor. If that successor reached the recipient first, the
stream's cursor passed the stored message, and the drones took the receipt for its delivery. Losing the first nine records of thirty lost exactly those nine messages in a test.

**Fix.** After a start with a damaged log, the sender floods a query for the copies in the gaps of its open streams and before its backlogs, three times. It takes the answers back as
stored messages without content, for which the code already existed. Until then it transmits nothing for those persons. A mayday gets a repeat at once, which has a stream of its own.
A record carries the search over a further restart.

| Rejected option | Reason |
|---|---|
| Store the predecessor in each record | Neighboring records share a page, so the chain breaks where it is needed. A successor would also wait for ever for a lost message that no drone had |
| Let the recipient keep holes in its cursor | Receipts and marks are cumulative on every drone and ferry |
| Keep a third record | It only makes the fault rarer |

The recovered message knows only some of its recipients, so it ignores the bitmaps in its drones' reports, and ends with a receipt or a mark.

**Limits.** The search covers at most 6,144 gaps, and no backlog whose first record is lost too.

**Cost.** After such a start, a person with undelivered messages sends only maydays for the first 4.5 s in coverage, or for up to 36 s with thousands of gaps (calculated; longer on slow links). The protocol has one more kind of datagram.

**Tests.** `TestStoredMessageSurvivesTheLossOfBothOutboxRecords`, `TestBacklogDoesNotDisplaceAMessageWithoutRecords` and `TestReceiptOfAnotherRecipientDoesNotFinishARecoveredMessage` failed before the change.
`TestMaydayDoesNotWaitForTheCopySearch` guards the repeat.

## Drones out of reach

If no drone with a copy answered, the message was still displaced. Both objections to storing the predecessor turned out to have an answer.

**Fix.** Each record names, for each recipient, the latest earlier message that was `stored` and undelivered. A message that no drone had is thus never awaited. The search takes the named message back
without any answer. A recovered message is announced behind the next lower sequence number, which only its drones can correct, so a broken chain displaces nothing either. A mayday behind a message without content gets a repeat.

**What remains.** The successor may have been queued before the lost message was stored, and have no record of being stored itself. Its record then lies between the two lost ones, so this takes two separate losses, and unreachable drones.
The surviving records are then the same as if the lost message had never been stored, and there the successor must not wait. So no system keeps both the order and the delivery.
Delivering the lost message late and out of order is possible, but was not built: it needs receipts and marks with holes. `TestKnownIssueMessageWithoutRecordsIsDisplacedByOneQueuedBeforeItWasStored` shows the case.
Records of earlier releases name nothing, and an urgent message's record names only what fits into the store's urgent reserve.

**Cost.** A few bytes in each such record. If both records and both drones of a message are lost for good, its stream waits [until every drone denies having it](bug-new-blocked-stream.md).

**Tests.** `TestMessageWithoutRecordsIsNotDisplacedWhileItsDronesAreUnreachable`, `TestQueuedMessageWaitsForUnreachablePredecessorsWithoutRecords` and
`TestMaydayBehindAnUnreachableMessageWithoutContentIsRepeated` fail without the fix.

## An attempt that was undone

I let the search take back the last sequence number of every gap, even if no record names it. The known issue's test then passes. But a message that was only `queued` is then awaited too, until every enrolled drone
has denied it. One bad sector and one drone that is switched off thus block a stream without limit, whereas the bug takes two separate losses and a partition.
`TestLostQueuedMessageBlocksNothingWhileADroneIsMissing` fails with that change. Its surviving records and reachable drones are those of the known issue's test, so no rule at the sender passes both.
