# Bug 611: a refused write left memory changed

**Found by** independent tests of delivery and of bad disks, and by a design review.

**How it showed.** After one refused write, a post confirmed the repeat of a mayday and dropped it. A withdrawal that a full disk refused left its report neither sent nor withdrawn.
Urgent texts used up the reserve of accepted jobs.

**Invariant.** A refused write changes nothing, and every write either has a callback that handles its error or is repeated by the store.

| Cause | Fix |
|---|---|
| The inbox restored its order after a refusal, but not its repeats and allowances | A batch has a list of rollbacks. Old repeats are trimmed only after the sync |
| Eight callers passed an empty callback to start a sync, which turned off the store's repetition | `Operation.StartsSync`. A test refuses such a callback anywhere |
| A damaged record of an exclusion read as no exclusion | `job.ReadExclusion`, for drones and handhelds |
| Both reserves counted from one level | `store/reserve.go` counts the bytes of each |
| A withdrawal cleared the due flag before its write, and repeated its note for ever | It holds the report back during the write, and clears the flag afterwards. Requests end after 30 s |
| A pairing revoked the earlier phone in a write of its own | One write has both records |
| The receipt of a phone was dropped if the outbox refused it, or an entry was unreadable | It is stored with the completion reserve until the outbox takes it. A revocation stores a flag for its receipts, so it needs no read |

**Options.** Failing the acknowledgement while the outbox refuses its receipt is simpler, but a full disk gets its space back only through acknowledgements.
Tracking the reserve of each record would be exact, but takes memory for up to a million keys. Freed bytes return to the urgent reserve first instead, and a start gives maydays their half.

**Cost.** Maydays can no longer take the completion reserve, so a full disk takes the documented 512 KiB of urgent writes and not twice that. An acknowledgement with receipts takes one more sync.

**Tests.** `TestRepeatOfARefusedInboxWriteIsTakenAgain`, `TestRefusedInboxWriteUsesNoAllowance`, `TestEachReserveKeepsItsSizeInAnyOrderOfWrites`, `TestNoWriteHasACallbackThatIgnoresItsError`,
those of `service/durability_test.go`, and the sweep of [bug 612](bug-612-confirmed-before-sync.md).

**Open.** No test damages the record of an exclusion. If the completion reserve is used up too, a reader's first acknowledgement gets 507 until the disk has space.
