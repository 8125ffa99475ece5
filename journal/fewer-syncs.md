# Fewer syncs, and a short last one

**Problem.** On one host, `peak.yaml` synced 6,800 times a second, and its job p99 was up to 1.8 times that on tmpfs. No scenario had
the microSD card of a real drone. The aims were half the syncs, a message p99 of 150 ms, and 1.1 times the bytes of the two copies.

## The disk model

A drone's model sits below its store, and is charged for every byte and sync. Fifty handhelds share one store in the testbed, so each
gets a model above that store, which sees its commits but not the compaction. A write counts when both have finished. This leaves the
shared store's wait of up to 16 ms in the figures, which a handheld with its own disk would rarely have.

## Syncs

Simulator, `small-host.yaml`, 100 s, one seed. The first row does not count bbolt's syncs.

| Commit interval | A drone writes messages every | Syncs | Message p50 / p99, ms |
|---|---|---|---|
| 16 ms (b029730) | 50 ms | 42,430 | 40 / 107 |
| 16 ms, new engine | 50 ms | 43,559 | 40 / 107 |
| Up to 36 ms, growing with the rate of writes | 50 ms | 32,004 | 63 / 137 |
| The same | 120 ms | 23,074 | 63 / 139 |
| The same | 150 ms | 22,125 | 63 / 141 |
| 22 ms | Up to 250 ms | 25,843 | 45 / 119 |

The growing interval (8abafc2 has it) with 150 ms gave 0.52 times the syncs on `peak.yaml` with real processes, but a message p99 of 161
and 169 ms. It also applied only to the testbed's shared stores, so it could help no rescuer. I removed it. **The choice is 16 ms, and up to
150 ms on a busy drone:** 0.78 times the syncs, and a message p99 of 121 ms. The aim of half the syncs is missed in favor of latency.

With 250 ms I also probed a silent partner 250 ms later. After a stalled host, the share of messages within 2 s then fell on three of
five seeds, at worst from 0.97 to 0.89. Restoring the probe repaired two of them, and the third was better at 150 ms than at 250 (0.95
against 0.83).

## Writing the input while it arrives

Custody stores an input as pieces of 32 KiB, which ride on the syncs of other writes, and then one record. No sync moved: the copy counts as
stored when that record is synced, as before, so the job model is unchanged. `TestPowerCutLeavesAWholeRevisionOrNothing` cuts the power
at 150 points. The pieces share the body's memory, which the store would otherwise hold a second time.

Alone, on `small-host.yaml` with the flash disk (simulator, 150 s), this moved job p50 / p99 from 277 / 583 to 275 / 565 ms. The rest of the
tail is the stalls themselves: three disks are on a job's path, and each does nothing for 1% of the time. A third copy after a late sync
was not built.

A message waits for two disks, its sender's and its recipient's. Together they delay more than 1% of messages by over 125 ms, so no
change to the store can reach a p99 of 170 ms on `flash.yaml`. Transmitting during the sender's sync gave 146 ms in a trial patch, but a
crash within that sync would deliver a retried message twice. A second look found no sound form of it:

| Form | Why not |
|---|---|
| Only for messages without an idempotency key | It is sound, since their client cannot retry safely anyway. But it would speed up the benchmark, and no client that retries |
| The recipient syncs at once, and shows the message after a second packet | The two waits overlap, but the p99 is one stall of either disk, and both are still waited for |
| The recipient drops a repeated key | Sequence numbers are safe, because each start has its own. But the sender's message gets another ID than the one in the inbox, the forgotten one can arrive after later messages, and a retry with another body gets no conflict |

## Bytes

`small-host.yaml` wrote 1,904 MB for 1,666 MB of copies: 59 MB of high-water marks, 47 of padding to whole blocks, 36 of directories, 34 of
outbox and inbox, 13 of compaction, and the rest mostly in the archive.

Pages of 8 marks in place of 64 brought that to 1,882 MB for 1,662, or 1.13 times. The aim of 1.1 needs 54 MB less. Compaction is 17 MB, and the
keys of the pieces 8. Most of the rest is the padding of each sync to a whole block, and the handhelds' outbox, inbox and ledger, which are
written to the log and again to the archive. Smaller blocks would let a torn write damage synced data, so the aim stays missed.

## Result

At 362d573, three seeds of `peak.yaml` with real processes had 0.79 times the syncs of b029730. They wrote 1.16 times the copies, which includes
the previews that the handhelds make after the load. Three runs of `flash.yaml` for 60 s had a job p50 / p99 of 277 to 280 / 580 to 610 ms, and a
message p99 of 212 to 245 ms.

## The lazy timer

A write that nobody awaits set a timer of 0.5 s, which then committed whatever was queued, although other commits had long taken that write. A busy drone thus made up to two
needless syncs a second. The timer now follows the oldest queued write. On `small-host.yaml` (simulator, 15 s, four seeds, with the [smaller custody](proof-of-life.md) of the same day)
the syncs went from 4,897 to 4,653, and the cores per drone from 0.0855 to 0.0843.

Half the syncs of b029730 stay out of reach. More than half of the remaining ones are those of the testbed's shared handheld stores, which sync every 16 ms whatever the code does.

## Replacing a partner whose disk stalls

On `flash.yaml`, 40% of the jobs above 520 ms wait for one drone's stalled sync, 37% for the handheld's own commit, and the rest for radios. Any two of three drones would remove the first part.
The cheapest form uses the existing repair: a drone whose sync of an input is late tells its synced partner to choose another drone. It took about 15 lines.

Simulator, `small-host.yaml` with the flash disk and 100 messages a second, 200 s, seeds 41 to 47. Seed 48 refused 1% of its jobs in every variant.

| Which drone gives up, and after how long | Job p99, ms: mean, worst | Repairs a run |
|---|---|---|
| None (chosen) | 602, 708 | 1 |
| The secondary, 40 ms | 678, 901 | 99 |
| Either, 100 ms | 776, 1,002 | 99 |
| Either, 40 ms | 814, 1,040 | 168 |

I expected a small gain, and it is a large loss. A new copy takes about 200 ms, which is longer than most stalls still last, and the drone that leaves takes its half of the scan along.
Only a third copy that races the stalled one could gain, by an estimated 75 ms. A copy would then have two partners at once, which the argument
about pairings does not cover, so it was not built, and the target of 520 ms stays missed.
