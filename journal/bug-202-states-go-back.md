# `stored` and `delivered` went back to `queued`

**Found by** the messages tester and the record tester, both models.

**How it showed.** A sender that was stopped right after it had shown either state, and restarted without coverage, showed `queued`.

**Cause.** The state was shown at once, and written up to a second later. A backlog's progress was written only after a whole page.

**Fix.** The protocol still acts on a receipt at once, but statuses and observers get only the progress that is synced.

**Rejected.** A sync on each read by a client costs nothing while nobody watches, but every path that shows a state would have to wait for it: the API, reports, events and TAK.
Writing at a graceful stop does nothing for a power cut.

**Cost.** Each of the two states appears one sync later, and a sent message costs its handheld up to two more syncs, which concurrent messages share. On a disk that
refuses the write, the earlier state stays. Throughput is not measured.

**Test.** `message.TestPowerCutTakesBackNoStateThatWasShown`.
