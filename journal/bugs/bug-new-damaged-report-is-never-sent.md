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

## What the tester of the fix found

That tester, a model, showed three more cases.

- A stored report that was lost on its handheld and on both drones was not built again. A post for which it is abandoned now counts like a revoked one (`service.TestReportThatIsAbandonedForEveryPostIsMissed`).
- A second copy had the idempotency key of the damaged first one. Its key now includes that copy's ID. `service.TestReportWhoseCopyIsAlsoDamagedIsBuiltAgain` fails without that.
- A damaged withdrawal could not be repeated. A repeated request now sends it again (`service.TestWithdrawalWhoseMessageIsDamagedCanBeRepeated`), needlessly so if the outbox has deleted it.

## A lost withdrawal is sent again

The job still read `withdrawn` while the post kept the finding open, so nobody had a reason to repeat the request. Each repeat also sent a further message, because it had no idempotency key.

**Fix.** A flag on the disk marks each withdrawal until its message is final. The handheld checks 64 of them a second, and replaces a message that is damaged or abandoned.
Each replacement takes the next unused key of a numbered series, so a repeated request finds it.

**Test.** `service.TestWithdrawalWhoseMessageIsDamagedIsSentAgainOnce` fails without the fix.

**Cost.** Each withdrawal takes two more small writes. One that the outbox delivers and deletes just before a restart is sent once more, which changes nothing at a post. A withdrawal of an earlier release has no flag.
