# One repair path: set reconciliation

## The problem

Four catch-ups each had their own packets and special cases: two in the incident log, one for bulletins, and the unicasts behind an all-hands flood. That of the bulletins answered any
difference with every held ID, up to 64 KB, moved one batch every 500 ms, and had once [starved the group key](bugs/bug-new-bulletin-inventory.md). The mission log needs the same for
millions of events whose index is on disk, between a post and 2,500 handhelds.

## Options

Only the first was built. The figures of the others are arithmetic.

| Option | Cost of a comparison | Why not |
|---|---|---|
| Range fingerprints, as in Negentropy | Equal sets: 2 packets, 43 bytes. Three differences in a million items: 10 packets, 4,640 bytes, 14,424 item reads | Chosen |
| A list of all IDs | 12 MB for a million items | Too large |
| Version vectors | One entry for each sender and run | Scopes leave holes in a sender's sequence, and a restore forks it |
| Invertible Bloom filters | One round, about twice the difference | They need an estimate of the difference, and a blank node's is the whole set. They have no order, so no "maydays first" and no horizon |

## Where it differs from Negentropy

- **The initiator keeps the list of open ranges.** Negentropy keeps it in the packet, and folds what exceeds the frame limit into one fingerprint of the rest, which then has to be split again.
  With packets of 1,340 bytes, most rounds of a large difference would repeat that descent. The responder still keeps nothing.
- **A request carries counts.** If one side has less than half of a range, the responder lists it at once, so a blank node gets a full packet of IDs in each round.
- **Horizons.** The response names the responder's, and the two compare only what both keep. Otherwise an evicted item would return for ever.
- **Sums are a cache, not an index.** The first plan was to store a sum for each bucket in the write of each item. A refused write, a repeated one or a damaged record would then leave a sum wrong for good,
  and a wrong sum either hides a difference or causes endless rounds. Instead a change marks its bucket as stale, and the bucket is read again. The cost is a scan after each start, 8,192 items a tick,
  during which a peer is told "not ready".
- **The responder can learn of equality** (`OnEqual`). Both ends of a link compare, so this halves the comparisons between equal neighbors. It was added for the all-hands log.

## Bulletins

A node sends only what its neighbor lacks, as before, and the neighbor's own comparison covers the other direction. The item's time is a priority, so revocations and key tables come first.
Batches are paced at 8 KB every 50 ms, which bounds the receiver's signature checks.

| | Before | After |
|---|---|---|
| Lines of `protocol/bulletin` | 292 | 322, and 906 in `setsync`, which three protocols share |
| Packet types | 5 | 2, and 4 of `setsync` |
| Duration constants | 2 | 3; `setsync` has none |
| Answer to one missing bulletin among 8,000 | 64 KB | About 3 KB (arithmetic, from the figure above) |

A revocation locks a device out across nine hops in 128 to 162 ms (`go test -v -run RevocationLocks ./internal/protocol/bulletin`). The package did not get shorter, which I had expected:
the inventory went, but the pacing that its one batch per round gave for free had to be written down.
