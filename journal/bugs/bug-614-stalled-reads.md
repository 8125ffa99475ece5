# Bug 614: a stalled or failing read blocked everything behind it

This entry covers the store and the handheld's service. The mission log's queue has an entry of its own.

**Found by** an independent test of bad disks, and by a design review.

**How it showed.** While one file stalled, a post hid new maydays and named no fault, and later its event loop stopped. A finished job got no answer for 40 s. A handheld whose reads failed refused its own mayday.

**Causes.** Only syncs counted as stalls. One batch of prefetches was in flight at a time, without a timeout. About 20 places read the archive on the event loop.
A stalled reader also made the archive's next change wait for its lock, and with it every later reader. The lookup of a mayday's new key had to succeed.

**Invariant.** A stalled read delays only the callers that need its record, for a bounded time. They then get `ErrUnreadable`, which they already handle.

**Fix.**

- `store/read_scheduler.go` runs every read for the loop. After 50 ms a further worker takes over the rest of a batch, up to 64. A prefetch waits 2 s.
  The loop itself waits 250 ms, and for the next 10 s only 2 ms. A retry shares the read in flight and gets its late result, so a disk that is merely slow makes progress.
- A writer that waits for the archive's lock lets readers pass.
- A read of over 0.5 s on any goroutine raises the fault `disk`.
- A mayday is sent even if its key cannot be read, because a second one joins its incident. A cancellation is not, because a second one could end a later mayday.
- A job of this run reads no note unless it has one.
- A camera raises `camera_video` if the telemetry, the probe or the digest of a video stalls for 8 s. A later test found that place; `TestStalledReadOfAVideoIsAFault` covers it.

**Options.** Moving each of those places into a prefetch would leave the next one unprotected. A timeout on each `pread` would make the archive rebuild an index whenever a card is busy.

**Cost.** Each read on the loop starts a goroutine. A request whose read takes over 2 s now gets 503 and must be repeated.

**Tests.** Those of `store/stalled_read_test.go` and `service/unreadable_test.go`. A quarter of the faults of the random trials now come with failing or stalled reads, from a random stream of their own, so that each seed keeps its other faults.

**Open.**

- A camera's stalled video still holds up its later videos, and a stall that begins only during the decoding raises no fault.
- If 64 reads are stalled at once, the reads of other files time out too.
- Two recoveries still iterate on the loop without a bound: the repeated replay of the inbox after a failed read at the start, and the search for a job whose key is damaged.
- A listing that reads outside the loop waits for as long as its own read stalls. The scenario key `disk` models no reads.
