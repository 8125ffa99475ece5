# After a lost acknowledgement, a picture stays queued

**Found by** the third core tester, a model, who saw the mistake in messages and suspected it in attachments.

**How it showed.** Two drones had a picture, but their answer was lost. The sender then heard only a third drone, which refused every submission. No data was lost.

**Cause.** The third drone offered its copy to a member of the first pair, learned of that confirmed pair and dropped the copy. It reported each such removal as a refusal, and the first pair never repeats its answer.

**Fix.** A copy that is dropped for a confirmed pair answers that the picture is stored. The evidence is the same on which custody deletes an acknowledged copy: a recent state from a member of that pair.

**Test.** `attachment.TestSubmissionWhoseAnswerWasLostIsConfirmedThroughAnotherDrone` failed without the fix. **Cost.** None.
