# A message's request never got an answer on a failing disk

**Found by** the core tester, a model. Every sync failed, and the POST of a mayday had no answer after 70 s, so its sender could not know that it had not left.

**Cause.** The store repeats a failed commit for as long as it takes, and reports writes in order. `SendMessage` had no timeout, unlike a job's submission.

**Fix.** After the same 30 s it answers 507, says that the message has not been sent, and asks for a retry with the same key. Refusing at once while the disk fails was rejected: a mayday
that waits in the queue leaves as soon as one sync succeeds, even if its sender has stopped trying.

**Cost.** A disk that stalls for over 30 s now gives 507 instead of a late 202. **Test.** `TestMessageThatTheDiskDoesNotStoreGetsAnAnswer`.
