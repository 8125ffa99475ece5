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

**What remains.** If no drone with a copy answers any of the queries, the message can still be displaced. The sender cannot tell that from a message that was never stored, and waiting for ever would
block all later ones. `TestKnownIssueMessageWithoutRecordsIsDisplacedWhileItsDronesAreUnreachable` shows it. The search also covers at most 6,144 gaps, and no backlog whose first record is lost too.

**Cost.** After such a start, a person with undelivered messages sends only maydays for the first 4.5 s in coverage, or for up to 36 s with thousands of gaps (calculated; longer on slow links). The protocol has one more kind of datagram.

**Tests.** `TestStoredMessageSurvivesTheLossOfBothOutboxRecords`, `TestBacklogDoesNotDisplaceAMessageWithoutRecords` and `TestReceiptOfAnotherRecipientDoesNotFinishARecoveredMessage` failed before the change.
`TestMaydayDoesNotWaitForTheCopySearch` guards the repeat.
