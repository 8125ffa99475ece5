# Bug 218: a report's state is wrong, and a report can miss every command post

**Found by** the tester of the leads and the operator's tools tester, both models. A deleted report that no post had received read `delivered`, a damaged note took `delivered` back to `preparing`,
and a report stayed `blocked` after the post was replaced. A report that was sent between the revocation of the only post and the enrollment of the next never arrived.

**Cause.** A report stopped being due once the outbox had it, and its state was then guessed from whichever record remained.

**Fix.** A report stays due until a command post has confirmed its summary. If every post that was to get it is revoked first, the handheld raises the fault `report` and sends a copy to the next post.
The state comes from the note or from the outbox's key, whichever exists.

**Tests.** `service.TestReportThatNoPostReceivedGoesToTheNextPost`, `TestWithdrawnReportDoesNotGoToTheNextPost` and `TestReportKeepsItsStateWithoutOneOfItsRecords`.

**Cost.** A handheld keeps two IDs in memory for each unconfirmed report, and reads eight of them again at each retry interval.
