# A restore makes a revoked phone's token valid again

**Found by** the third operator's tools tester, a model.

**How it shows.** A phone is paired, the handheld is backed up, and the phone is revoked. After a restore its token works again.

**Cause.** Only the handheld's store records a phone's revocation.

**It is open.** The restored disk is identical to that of a handheld that was switched off at the time of the backup, and a revocation works without coverage, so no other device need know of it.
A handheld could only refuse every phone after every start, which would cut rescuers off after each power cut. The restore steps say to repeat the revocation.

**Test.** `api.TestKnownIssueRestoreRevivesARevokedPhone`.
