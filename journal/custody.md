# Custody: each copy looks after itself

**Problem.** Jobs and messages both need two synced copies that survive a crash, a wiped disk, a stale disk and a
partition, with no coordinator, and without copies that multiply or leak.

| Option | Verdict |
|---|---|
| Primary and backup with an agreed membership | Needs a third party for each change of membership; two drones cannot tell a crash from a partition |
| A digest of all shared items in each heartbeat | At 70 messages/s per drone, items in flight make the digests differ nearly always, so each heartbeat would start a comparison |
| Keep every copy until the receipt | Safe and simplest, but each restart or drain adds a copy for as long as a recipient is away, and a drain never finishes |
| Each copy names one partner; a totally ordered pairing number decides who may drop | Chosen |

These were decided by reasoning, not built side by side.

**Why dropping is safe.** A copy is dropped only on the word of a confirmed pair with a strictly higher pairing and at
least the same revision. The highest confirmed pair has nobody above it, so it never drops. The first sketch let a copy
drop when its partner said "I have two copies without you". With delayed datagrams two pairs can say that to each
other, and all four copies go. The number (generation, choosing drone) removes the cycle and has no ties.

**Failure detection counts pings, not time.** A drone that resumes from a pause sees every partner as long silent, and
would re-replicate its whole store. Unanswered pings do not accumulate during a pause. Liveness is per partner and not
per copy, so a congested message queue cannot set off repairs, which would add to the congestion.

**A later pairing is not written to disk.** It would cost a 400 KB rewrite or a second record per item. After a
restart the recorded partner is only the first drone to ask; if it has moved on, it answers with the higher pairing.

**Bodies stay in memory.** The capacity (96 MiB) bounds them. Repair then needs no disk read, and a record that the
store finds corrupt is rewritten from memory.

**Chunks are ordinary routed datagrams.** Resuming an upload over another link and cut-through forwarding both follow
from that, with no code of their own: the link layer hands unacknowledged chunks back to the router, and a forwarding
stream reads the arrival list of the blob that another stream fills.

**Quotas are fractions of the capacity, chosen by reasoning and not tuned.** New items may fill three quarters, because a fleet that is
full to the last byte cannot repair a crash. A dead drone's copies spread over about eight neighbors, which needs an eighth of each, so a quarter
leaves slack. One origin or destination gets no new item once it holds an eighth (12 MiB): an absent, popular recipient then leaves room for others, and
a single camera can still have 30 images in custody. Repairs ignore both limits, because their items are already acknowledged.

## Wrong guesses

- Two custodians that drained at once never finished. Each asked the other to find a new partner, and the other's
  ordinary "I have it synced" answer, arriving a moment later, confirmed the old pair again and cancelled the request.
  My first fix (a draining drone refuses new pairings) was needed but was not the cause. The partner is now replaced in
  the same step in which the request arrives.
