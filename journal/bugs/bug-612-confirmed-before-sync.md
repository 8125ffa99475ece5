# Bug 612: state was confirmed or shown before its sync

**Found by** independent tests of restarts, connectors, scans and bad disks.

**How it showed.** A crash within 0.5 s took back an acknowledgement, a phone's `received`, a team's guest or a job's place in a batch. A local job was listed before its sync. Even a clean stop lost searched ground.

**Cause.** The service wrote these without a callback and answered at once, and `Store.Get` shows writes that are not synced. Footprints waited only in memory.

**Invariant.** A client sees only what is synced, or what each start derives again from synced records.

| State | Fix |
|---|---|
| Acknowledgements, batches | They take effect, and are answered, after their sync |
| Notes and receipts | Clients read them with `Store.GetSynced` |
| Guests, received receipts, correspondents | `service/derived_records.go` keeps the incident log's cursor before an entry until its records are synced, and each start applies the later entries |
| Local jobs | They exist for clients only with their outcome |
| Searched ground | Each job has a flag until the outbox has its footprints. A start reads them from the ledger again |

**Options and a wrong step.** Making every read wait for earlier writes would be one rule, but a stalled disk would then block all listings.
The first version let three readers wait for the acknowledgement's sync: `read_earlier`, the `inbox` command, and a TAK session before the device's next event. A bad disk would have hidden or delayed a mayday there.
They now continue without it.

**Cost.** An acknowledgement that advances a reader takes a sync, which it shares with other writes of the same 16 ms. So does a received receipt. A job with footprints has two more lazy writes.
A crash between the sync of a message of footprints and that of their flags sends them twice, which adds no ground.

All fixes of the disk's rows together cost no measurable latency, and 0 to 3% more syncs. These are alternating runs of `swarmnet bench peak --duration 30s` on an otherwise idle host with 32 cores.
The later commit also has the changes for overload, so the gains are not those of this fix.

| Seed | Syncs at 843f9177, and at 478b22e2 | Job p99, ms | Message p99, ms | Cores per drone |
|---|---|---|---|---|
| 23001 | 174,125; 178,619 | 694; 471 | 3,901; 122 | 0.109; 0.087 |
| 23002 | 170,677; 170,738 | 467; 477 | 125; 126 | 0.101; 0.088 |
| 23003 | 177,782; 179,124 | 491; 455 | 129; 122 | 0.103; 0.081 |

**Tests.** Those of `service/durability_test.go`. `TestRequestOnABadDiskIsDurableOrHasNoEffect` takes each mutating operation of openapi.yaml and nine kinds of received message.
It refuses each write in turn and crashes all nodes right after the answer, and it fails each of the first 12 reads. `TestSweepHasEveryMutatingOperation` fails for an operation without an entry.

**Open.**

- If the read for its answer fails after its write, a request gets 503 although it has taken effect. The sweep marks those with `readsResult`. A refused job, bulletin or grid of sectors can take effect later or in part.
- The sweep omits videos, whose files are outside the store. Its crash ends the process, and keeps what has reached the files.
