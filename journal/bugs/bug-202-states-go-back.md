# `stored` and `delivered` went back to `queued`

**Found by** the messages tester and the record tester, both models.

**How it showed.** A sender that was stopped right after it had shown either state, and restarted without coverage, showed `queued`.

**Cause.** The state was shown at once, and written up to a second later. A backlog's progress was written only after a whole page.

**Fix.** The protocol still acts on a receipt at once, but statuses and observers get only the progress that is synced.

**Rejected.** A sync on each read by a client costs nothing while nobody watches, but every path that shows a state would have to wait for it: the API, reports, events and TAK.
Writing at a graceful stop does nothing for a power cut.

**Cost.** Each of the two states appears one sync later, and a sent message costs its handheld up to two more syncs, which concurrent messages share. On a disk that
refuses the write, the earlier state stays. The further syncs made overload trial 17, whose processes share 0.62 cores, miss 4 of 261 jobs after the overload,
where it missed 3 before and 2 with lazy writes. So an ordinary message's progress starts no sync while the event loop lags by over 10 ms, and may then appear a second later.

**Test.** `message.TestPowerCutTakesBackNoStateThatWasShown`.

**The first fix missed the pictures.** The record tester's script then still failed in one of 14 runs. A report or photo reads `queued` while its picture does, and a picture counted as stored before the deletion of its
queue record was synced. It now waits for that sync (`attachment.TestPowerCutMakesNoStoredAttachmentQueuedAgain`).
