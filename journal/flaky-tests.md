# Tests that failed now and then

CI refused two rounds of fixes because of such tests. Two of the five causes in the table were in the product. [Earlier](bugs/bug-new-tests-that-raced.md) [cases](bugs/bug-136-tests-fail-on-busy-host.md) have their own files.
All rates are from one host with 32 cores and a load of 40 to 100.

| Test | Cause | Before | After |
|---|---|---|---|
| `tak.TestDeliveredMarkOutlastsAReconnectionAndTheGateway` | Product: [a confirmation overtook its write](#a-confirmation-overtook-its-write) | 8 of 80 subtests | 0 of 80 |
| `tak.TestEachAlertOfALostDiskCanBeCancelled` | Product: [the first comparison preceded a write](#the-first-comparison-preceded-a-write) | With syncs of 1.5 s, 12 of 12 restores took 17 to 30 s | 6 s |
| `console.TestRandomHistoriesConverge` | Test: [the oracle required moves that were lost, outdated or concurrent](#the-oracle-required-too-many-moves) | 3 of about 1,450 histories, and one run whose message was lost | 0 of 708, but [one failed otherwise](#stored-incidents-that-differed-from-the-fold) |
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

## A seed did not repeat its history

Two runs of each of 24 seeds differed by operation 183, so each run of CI tried 36 new histories.

| Source | Change |
|---|---|
| Package `synctest` fires the timers of one instant in a random order, and their goroutines race | A seeded jitter of up to 200 µs gives each timer, datagram, delivery and read of a refold its own instant. Events thus still arrive during a refold |
| An operation began at the instant of a log's timer | It first waits for that instant's goroutines |
| A post followed its tasks in the order of a map | It sorts them |
| The fixture chose at random between a finished read and the end of its context | It takes the result |

With one generator of jitter for each handheld, 6 of 16 seeds repeated. With one for each source and the last two changes, 13 of 16 did. Of the other three, two had datagrams in the same nanosecond, so the instants are now reserved.

| Measure | Before | After |
|---|---|---|
| Seeds whose two runs had the same datagrams at the same times, over 200 operations | Not measured; 0 of 24 had the same operations | 60 of 60 |
| Failed histories of the default seeds | 0 of 252, and about 1 in 700 in earlier runs | 0 of 252, which repeat 36 histories |
| Failed histories of other seeds | About 1 in 700 | 1 of 383; see [Open](#open) |

Runs between those two states found two faults of the product:

- In 1 of 480 histories, the posts showed an incident as assigned and a rescuer as closed. A post had closed two public maydays and lacked the private ones between them.
  `fold.separateClosed` now separates a closed mayday if one of its readers can read no open one (`TestPartialClosure…`). The assignee's card then lacks that mayday's text and position.
- In 5 of 387, a marker's [changed uncertainty](bugs/bug-rounded-repetition-undoes-a-text.md) did not reach all readers.

## Stored incidents that differed from the fold

A rescuer showed two sightings apart in 1 of 708 histories; that is the first row. The others came from a temporary test, which gave the events of a short history to a blank handheld
in 12 random orders, with moves, restarts and a full disk. It compared with the fold after every second event, and shrank each failure. After the fixes, 200 of its histories passed.

| Cause | Fix | Test |
|---|---|---|
| An action that arrived after its extension did not lead to it, unless they shared a root | The replica follows that link from the action too | `TestActionJoinsTheSighting…` |
| An update and an extension of an absent action did not lead to each other | The same link lists the updates that have no position event | `TestUpdateAndExtension…` |
| A closure deferred another scan of its image, whose record stayed the same, so its neighbors were not read | `listRescansOfClosedImages` | `TestClosedImageRegroups…` |
| After a move on a full disk, an unwritten incident kept its readers | The refold also takes the unwritten keys | `TestReadersOfAnUnwritten…` |
| A marker's deletion kept its readers after a move | `fold.ListTeamDependents` lists it | `TestReadersOfAMarkersDeletion…` |

The cost of the further reads was not measured.

## Runs without a failure

Each package on real time ran at least once with 32 threads on 3 or 4 cores, and, apart from the console, once while its processes were stopped for a third of the time, in pauses of 150 ms on average.
The tests of `internal/ui/tak` ran seven times, and the latest tests of seven packages five or six times. The browser tests ran once; the one that needs mediamtx could not start. The race detector was not used.

## Open

- Default seed 4 once stored a withdrawn finding that differed from the fold. Its log is lost, and 252 further histories of the default seeds did not show it. It may be one of the five differences above.
- Seed 2561 fails with "statuses differ" (`TestKnownIssueReopenedMaydayHidesAnotherAssignee`). An assignment of two maydays still joins them after a closure and another assignment of the first. No fix was tried.
- A seed can still reach [the limit of `same_person`](bugs/bug-642-names-as-identities.md#same_person-cannot-be-right-in-every-history), as about 1 history in 900 did.
- A change to the mission log gives each seed another history, so it can make a default seed fail. That failure then repeats.
- The `select` of `incident.Log.followChanges` still chooses at random among ready cases. No test checks that seeds repeat, because it would fail on such a choice.
- An event that a *running* post has not yet written is in no comparison either. That matters only if its disk stalls for the whole restart of the peer.
- With syncs of 3 s, the four alerts of `TestEachAlertOfALostDiskCanBeCancelled` did not reach the post within 70 s, before any restore. The cause was not examined.

## A tile's label during an undo

`findings.test.js` failed once in CI on an idle host, and once in 48 repeats. After "n" and an undo, the tile reads "75% Closed: not a person · 0.jpg" until the undo is confirmed, and the test found its tile by "% 0.jpg".
With both requests delayed, the former test fails with CI's error, and one that allows for the status passes. It still requires the finding to end open, as a person. No second reader has checked that change.

My first guess was that the key came before the picture was `complete`, which the console requires. No repeat showed that, but `expectDecoded` now waits for it too.
