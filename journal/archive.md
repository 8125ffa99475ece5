# Archive: records that last for the mission

bbolt has since been replaced; see [storage-engine.md](storage-engine.md).

**Problem.** Outcomes, idempotency keys and inbox entries were pruned by count, because the segment log keeps every key
in memory. A retried job ran twice after 1,000 others, and an unread mayday was deleted. In an 11-minute run the handheld
processes had already grown from 87 to 185 MB. They must now last seven days with flat memory.

| Option | For | Against | |
|---|---|---|---|
| Raise the limits | No new code | Memory still grows, and compaction moves every long-lived record again and again | Rejected |
| An embedded database instead of the log | One store | A bbolt commit is two syncs and a page for each random key, on every job's path. The simulator's torn writes, bit flips and full disks would no longer test the real store | Rejected |
| A database beside the log, written directly | Simple | An outcome and the deletion of its open record would be two commits in two files, so every caller would need its own recovery | Rejected |
| The log as the database's write-ahead log | One atomic, ordered `Write`, as before. The database sees one sorted batch every 5 s, off every request's path | Reads merge up to three places; each record is written twice | **Chosen** |

These were compared on paper, from the libraries' documented behavior; only the last was built.

**Which database.** Pebble has checksums and suits random keys, but brings background goroutines and many dependencies, and
treats some write errors as fatal. SQLite without cgo is a very large translated module. bbolt is one small file format, returns
an error on a full disk, and does nothing until called, so a drone that archives nothing never opens it. It lacks checksums, so
each value carries a CRC-32C, and it panics on a damaged page, so every access is guarded. Its memory map would count as
resident memory, so the mapped pages are released after each batch.

**What the same change added.** A reserve for urgent writes (a sixteenth of the capacity, and a quarter of a segment on a full
disk), `SyncNow` for the two writes on a job's critical path, and `GetSyncDelay`, by which admission avoids a stalled disk.

**A mistake.** `Open` rewrites the head segment's header, so that a release without the archive refuses the directory instead
of silently missing records. I returned that write's error. Seeds 121 and 256 of the random trials then failed: a truncated
file on a full disk cannot take the write, and the drone did not start. The scrub repeats the write, so the error is ignored.
