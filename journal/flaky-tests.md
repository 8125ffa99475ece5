# Tests that failed now and then

CI refused two rounds of fixes because of such tests. Two of the five causes below were in the product. [Earlier](bugs/bug-new-tests-that-raced.md) [cases](bugs/bug-136-tests-fail-on-busy-host.md) have their own files.
All rates are from one host with 32 cores and a load of 40 to 100.

| Test | Cause | Before | After |
|---|---|---|---|
| `tak.TestDeliveredMarkOutlastsAReconnectionAndTheGateway` | Product: [a confirmation overtook its write](#a-confirmation-overtook-its-write) | 8 of 80 subtests | 0 of 80 |
| `tak.TestEachAlertOfALostDiskCanBeCancelled` | Product: [the first comparison preceded a write](#the-first-comparison-preceded-a-write) | With syncs of 1.5 s, 12 of 12 restores took 17 to 30 s | 6 s |
| `console.TestRandomHistoriesConverge` | Test: [the oracle required moves that were lost, outdated or concurrent](#the-oracle-required-too-many-moves) | 3 of about 1,450 histories, and one run whose message was lost | 0 of 708, but [one failed otherwise](#open) |
| `console.TestFailedWriteIsShownAndRepeatedAndHidesNoMayday` | Test: it took the replica's acknowledgement for the end of the log's fault. The log repeats its own write up to 1 s later, and the test now waits for that | Seen once | Not seen |
| Three tests in `cli/submit_history_test.go` | Test: the API's port was free during each restart. `loopback.ReserveTCPAddress` now holds it | Found by reading | Not seen |

## A confirmation overtook its write

The TAK gateway wrote a "delivered" mark, and then recorded that it had. A device on loopback could read the mark and send its next event in between. That event confirmed nothing,
and the end of the connection looked only at the chat's cursor, so the next connection got the mark again. Chat had the same gap, as long as a page of the inbox.

Both are now recorded under the lock of the write, and settled at the end of the connection too. Making the reader wait for that lock was rejected on paper: a blocked write would delay an emergency by up to 30 s.
The two tests in `tak/receipt_test.go` delay the return of each write, and failed in 3 of 3 runs without the fix.

## The first comparison preceded a write

A set of the mission log has only written events. A post that stops within 250 ms of an event has it only in its inbox, and writes it again after its start. On a slow disk, a restored handheld
compared with the post before that write. It found the sets equal, **ended its catch-up**, and got its own maydays with the next round, 15 to 30 s later.
The first guess, a comparison that failed, was wrong: a rescuer repeats a failed one with a post after 5 s. Syncs of 0.8 s did not show the fault, and those of 1.5 s did so in every restore.
That the one failure at a load of 130 had this cause is inferred from the symptom.

A replica now writes that backlog at its start, and compares only afterwards, or after 10 s on a stalled disk. Asking the peer again after each write was rejected on paper, because a busy post always has unwritten events.
`console.TestFirstComparisonCoversTheInboxOfARestartedPost` fails without the fix. A start without a backlog costs no write.

## The oracle required too many moves

- A marker's `move` was only on its author's disk, which was then lost. The edit survived at its recipients, and the oracle required its position elsewhere. The failure's log shows the move without a holder.
- A handheld lacked a move for an edit that a later edit for the same readers had replaced. The move changes nothing that those readers see. This cause is inferred: the log had no marker IDs, and now has them.
- Two rescuers moved a marker with the same clock, and the oracle required both positions. It had looked for a tie only among the edits that a handheld may read.

The oracle exempts exactly these three cases. 636 short histories with mostly markers reached no instance of the second.

A further history failed with "statuses differ", which was a fault of the product: two assignments of interleaved maydays merged at the posts. `fold.separateAssignees` is its fix.

## Runs without a failure

Each package on real time ran at least once with 32 threads on 3 or 4 cores, and, apart from the console, once while its processes were stopped for a third of the time, in pauses of 150 ms on average.
The tests of `internal/ui/tak` ran seven times, and the latest tests of seven packages five or six times. The browser tests ran once; the one that needs mediamtx could not start. The race detector was not used.

## Open

- A seed of `TestRandomHistoriesConverge` does not repeat its history: two runs of each of 24 seeds differed by operation 183. Goroutines that wake at the same virtual time, `select` and the order of maps all vary.
  Each run of CI thus tries 36 new histories, and fails with 36 times the rate of one, or in about 1 of 20 runs.
- In 1 of 708 histories, a rescuer's stored findings differed from the fold: it showed two sightings apart that the fold merges. The cause is unknown.
- An event that a *running* post has not yet written is in no comparison either. That matters only if its disk stalls for the whole restart of the peer.
- With syncs of 3 s, the four alerts of `TestEachAlertOfALostDiskCanBeCancelled` did not reach the post within 70 s, before any restore. The cause was not examined.
