# Storage engine: damage costs only the damaged records

**Problem.** On real files, the store of b029730 lost data that the simulator never saw it lose, because the simulator replaced bbolt
with a slice. One zeroed page hid 285 of 301 inbox entries without an error. A damaged newest page blocked every later write. One
failed read during compaction deleted an intact key. Free space ignored the disk, and a backlog could take the mayday's reserve. The
interface made this worse: `Scan`, `Range` and `Select` had no way to return an error.

## Should Pebble replace all of it?

I expected Pebble to lose on bytes written, since each 400 KB input would pass through its log and a table. That was wrong: most
inputs are deleted while still in its memtable. It lost on faults instead.

Pebble 2.1.7 ran with default options, without compression, and with its fatal corruption handler switched off. The load was one drone's
(74 synced writes a second, 4 of them 400 KB, each deleted after 0.3 s) for a minute. Each ran once, at different times, on a busy host,
so the latencies only show that neither is far ahead. Pebble's damage trials had 300 records of 300 bytes; the right column comes from
the tests of `internal/store`.

| | Pebble | The new engine |
|---|---|---|
| Peak resident memory | 57 MB | 9 MB |
| Bytes written per byte of values | 1.19 | About 1.02, from the expected number of values |
| Syncs | 4,258 for 4,128 writes; a caller could batch them | At most one per 16 ms |
| Latency p50 / p99 | 1.1 / 11 ms | 0.5 / 16 ms, which is that interval |
| A zeroed page of a table | An iterator stops after 26 records, with an error; `Get` finds 274. A manual compaction had not returned after 20 s | Only the page's records are lost, each is named, and the file is rewritten |
| A zeroed page of the log | 24 of 300 records remain, with no error | Only the page's values are lost, and each is named |
| A truncated table | It does not open | It opens, and names the lost keys |
| A full disk | `fatal commit error` ends the process | It refuses new data, and deletions work |

These are reasonable choices for a database whose replicas repair it. A handheld has no replica. Pebble also could not run
deterministically in the simulator, which was the cause of the blind spot.

## Designs for the archive

These were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| bbolt with a salvage pass | Its pages have no checksums, so a damaged branch can give a false absence. Its file never shrinks, a deletion needs space, and it stays outside the simulator |
| Sorted tables with tombstones | A lost table uncovers older values. A deletion frees space only after merges, which need space. 16 KB attachments under random keys would be rewritten at every level |
| Append-only data files, separate sorted indexes, and dead byte ranges in a manifest | **Chosen.** Each key has one live record, so nothing older can return. A deletion writes only the manifest. Merges move only keys. The index names what a data file loses, and the data files rebuild an index |

With two million records (`BenchmarkAbsentKeyAmongTwoMillionRecords`), the files take 537 MB and the heap 2.4 MB. Looking up an
absent key takes 38 µs, and 2.6 bytes were written for each byte stored, the log included.

Format 2's bbolt file is read by 250 lines of our own, because the library stops at the first damaged page.

## The log keeps its values in memory

The owners of the log's records held them in memory anyway, and each had a handler that rewrote a damaged one. The store now keeps the
owner's slice. That removed the handlers, and compaction no longer reads the disk, so no failed read can condemn a record.

Two single points of failure showed up while I designed the page test. Both copies of a segment's header were on one page; the first
frame is now a third copy. A frame's directory was the only copy of its keys; the next frame now repeats it. Both copies of the
directories together are 1.9% of the bytes written on `small-host.yaml`.

## What the tests found

`TestFaultsOfRealFilesCostOnlyTheDamagedRecords` damages pages, truncates files, fails reads and writes and fills the disk. It allows a
key to differ from its model only if the damage overlapped its bytes. Its first 12 seeds passed at once, which proved little: 150 seeds
found three faults.

- A truncated oldest segment lost records without a fault.
- A spare segment that was damaged at run time was reported as a loss at the next start. The background check now covers spares.
- After the loss of the head, a retired segment came back without the newer one that held its deletions. Removing a segment now first
  clears the headers of older spares.

Other tests found three more. A refused write that was larger than a segment left the store full for good. Retention took the zero
that `GetFreeBytes` returns during a write error for a full store, and deleted records; it now asks `GetUnusedBytes`. And after a
truncated log only `/healthz` named the loss, while the inbox's reader was not told.

## When a read error is permanent

A [review](review-store-and-messages.md) found that one sector with a permanent EIO kept a handheld from starting, because only a
checksum mismatch could condemn a record. These rules were compared on paper:

| Rule | Verdict |
|---|---|
| A few failed retries | A card that drops off its bus for a second would lose every record that was read meanwhile |
| Failures for a minute | A start would have to wait that long, and a longer outage would still destroy the data |
| Retries fail while another page is readable | The page cache answers for a dead disk, and a small file has no other page |
| Retries fail while a probe file is written, synced and read with direct I/O, and a read at the file's end succeeds | **Chosen.** The page then reads as zeros, so the existing handling of damage applies |

The rounds have one to four attempts. With a constant number, a fault that hits every third read fails each attempt and spares each probe.
A bad page at the end of the log is reported as a loss, and is not taken for a torn write. The tests inject the errors above the file
system; no real bad sector was available.

The same review saw a power cut tear both headers and the first frame of a new segment, which one write held. Recovery then reported a loss.
Syncing the headers first would cost a sync per segment. Instead they are now written with the next frame, while the first frame
stands in for them. The model test no longer tolerates that report, and passes 1,500 seeds.

## Tests whose expectation changed

| Test | Before | Now |
|---|---|---|
| `TestCorruptValueCostsOnlyItsKey` | A running store returned `ErrCorrupt` | It has the value; after a restart the key reads as lost, also in a range |
| `TestCompactionDoesNotLaunderCorruptValue` | The damaged record was dropped | It is written from memory and survives |
| `TestCorruptDirectoryLosesOneFrameAndRevivesNothing` | The commit was lost | Nothing is lost |
| `TestScrubReportsLatentCorruption` | The owner repaired the record | The store does |
| `TestArchivedRecordsLeaveTheLog` | Bounded the log's files | Bounds all files, and counts the moved records |
| `TestBadSectorPreventsAStartOnlyInAFileThatIsNeeded` | A bad page could prevent a start | `TestUnreadablePageCostsOnlyItsRecords` requires a start for every page, and `TestTemporaryReadFailuresCondemnNothing` that other read errors lose nothing |
| The three tests of the bbolt file | | Replaced by the property test and `migration_test.go` |
