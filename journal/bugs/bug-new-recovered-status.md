# A delivered message read `stored` and then `rejected`

**Found by** a tester of the latest fixes, a model.

**How it showed.** One damaged page held the final record of a delivered text, and an undelivered successor named that text. Its status went from `delivered` to 404 to `stored`. With a new disk at the recipient, it ended as `rejected`.

**Cause.** The [search for lost messages](bug-new-displaced-message.md) recreates a named message as `stored`, to keep its position in the stream. Clients saw that assumption as a status.

**Fix.** A recreated message has no status. A request by ID or key gets the error of a damaged record, and no event names it. This also removed the record of abandoned recipients.

**Cost.** The sender is not told whether such a message arrived. It sees the fault `disk`, the 404 and, if the message is abandoned, [a notice](bug-new-silent-abandonment.md).

**Test.** `TestDeliveredMessageGetsNoOtherStateAfterTheLossOfItsRecord` fails without the fix.
