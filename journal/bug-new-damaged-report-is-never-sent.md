# A survivor report with a damaged message was never sent

**Found by** a core tester, a model.

**How it showed.** One byte of a queued report was damaged while its handheld was off. The post never got the report. Its job read `queued`, or `delivered` once the outbox had deleted the lost record.

**Cause.** The reporter cleared the job's due flag for any message that it could not find, unless a post had been revoked. It took a lost message for one that was delivered and deleted.
The status had the same mistake: a failed read turned a `delivered` report into a `queued` one.

**Fix.** A due report whose message is damaged counts as missed, so the posts get a copy that is built from the job's result. A failed read fails the request.
I did not extend this to deleted messages. A nearly full outbox deletes a message as soon as it is delivered, and each copy could then cause another.

**Wrong guess.** My first test only made `Get` fail, and did not pass with the fix, although the tester's script did. It now damages the file.

**Tests.** `service.TestQueuedReportWhoseMessageIsDamagedIsBuiltAgain` and `service.TestFailedReadDoesNotTurnADeliveredReportIntoAQueuedOne` fail without the fix.

**Cost.** If the drones had the damaged message, a post gets a needless copy, which raises no second finding. Team mates get no copy.
