# One all-hands log on the drones

## The problem

An all-hands message was a flood, backed by a task for each recipient on the sender and on both custodians. Relays dropped floods above 20 a second, and the fallback was one unicast for each handheld.
A burst of 50 maydays a second thus turned into 125,000 routed unicasts a second. The design's authors measured that 4.5% of 500 maydays had not reached the command staff 12 s after the last, with half of the jobs late.
The same tasks made absent handhelds [delay storage](bugs/bug-new-absent-handhelds-delay-storage.md) and [keep a mayday off a ferry](bugs/bug-new-all-hands-mayday-misses-ferry.md). Every receipt also crossed the mesh alone.

## What each part gains

A smaller run shows each part alone: `mass-mayday` with 500 handhelds, no jobs, no other messages, and 219 maydays in 4 s, on seed 72, in the simulator. Each row after the second removes one part. It is one seed, so differences under 10% mean little.

| Variant | Post p99, ms | All hands p99, ms | Relayed unicasts | Datagrams of the log | Its MB | Entries forwarded |
|---|---|---|---|---|---|---|
| Before | 2,762 | 2,641 | 1,337,041 | | | |
| **The log** | **90** | **368** | **15,994** | **198,390** | **97** | **98,988** |
| No unicast to the post | 448 | 382 | 13,868 | 200,218 | 98 | 98,817 |
| No batches | 67 | 74 | 22,437 | 295,240 | 100 | 107,222 |
| Forward to every neighbor | 87 | 387 | 17,814 | 216,314 | 133 | 180,048 |
| Each drone reports to the sender, not up the tree | 90 | 368 | 191,381 | 250,648 | 163 | 98,765 |
| Repair compares receipts during the collection too | 89 | 376 | 17,407 | 209,669 | 122 | 99,473 |

Batches cost latency, and on these links, which never interfere, that is all they do. They stay because a shared channel pays for frames, and because their gain grows with the clients of a drone: this run has 3.3, and the full one 17.
There, 1,283,614 deliveries and their receipts took 481,169 datagrams (seed 71). A lone message does not wait at all.

## Decisions

**Receipts.** Gossip of bitmaps between all neighbors was the first idea. By arithmetic, 500 bitmaps of 313 bytes over 1,200 links in about six rounds are 1.1 GB, so it was not built. Receipts instead go up the flood's tree, and the root floods the
result once. Late receipts are left to repair, whose rate is bounded, because a flood for each returning handheld would be the steady state of a real mission.

**One set for entries and receipts.** An item of setsync is an entry's ID and a digest of its pending set, so one comparison repairs both. During the collection, the digest is left out. That is the last row of the table.

**No horizon.** Tombstones are not compared. A drone that is offered an entry that it has deleted answers with its state. So no clock orders anything, and the loss of a tombstone costs only repeated receipts.

**A full log.** Eviction would lose acknowledged data, and refusal would silence all hands for as long as one handheld stays off. A transient entry does neither: it is delivered, but not acknowledged.
The root admits up to a lower limit than the other drones replicate, or an entry that fitted at the root would be missing on most others.

**The sender keeps no link for a recipient.** Keeping the links and dropping only their tasks would have been a smaller change. But 14,000 open messages with 2,000 absent handhelds would take 7 GB, or else fall back to backlogs after 131 messages, which never become `stored`.

**An entry does not wait for its predecessors.** Custody takes a message only behind its predecessor. The log takes it at once, so that one blocked direct message delays nobody else, and only `stored` waits.
If the sender then loses its disk, that recipient takes the entry as `early` after 30 s. The random trials failed on 11 of 150 seeds until the inbox had that flag.

**Old copies need no migration.** An all-hands message in custody is a valid message to a large team, so it is delivered as one.

## Wrong guesses, and what the tests found

- "An empty log has nothing to say." A ferry that had delivered its last entry never told its old neighbors, which still thought the logs equal. A drone with an empty log now compares with those that it has shown entries.
- "Not pending means delivered." It also holds for a handheld that the entry does not address, such as one that gets the message from a backlog. Using it to answer a query for marks gave a false receipt, on 1 of 200 trial seeds. It now only ends the wait for a predecessor.
- A transient entry that had missed a receipt stayed in memory for ever, on 2 of 400 seeds, because repair does not cover it. A drone now stores it as soon as it has room.
- A fixed batch interval of 250 ms delayed a conversation between three handhelds for no gain. The interval now grows with the number of clients.
- A third of the simulator's time in a burst is on the handhelds, and most of it is the signature: 107 of 515 processor seconds. Expanding the audience into a list on each handheld took another 34, and is gone.
  Checking the signature only on the drones would save the rest, but a stolen drone and a stolen handheld could then forge a mayday.

The trials gained the operation `all_hands_burst`, all-hands messages across the permanent partition, and a log of 48 KiB on every third seed.

## Real processes

The whole scenario ran once on a 32-core host that other work kept at a load of about 55 (seed 8104). Every mayday arrived, and P1 to P4 held, but the host was too slow: the emulator lagged by 360 ms, the p99 was 3,797 ms at the post and 6,130 ms at all hands,
and 58% of the jobs were on time. A quarter of the swarm met every target on the same busy host (seed 8106). An idle host was not available.

It may not suffice either. In a profile of a handheld process, 64% is Ed25519, or 0.1 ms for each delivery, which makes 12 cores in the burst on top of the peak load. Two remedies are untried. Verifying each batch at once should halve that cost.
The handhelds of one testbed process could also share their results, which would remove it from the testbed but gain a real handheld nothing.

## Size

| | Before | After |
|---|---|---|
| Lines | About 110 of branches in `message` and `route` | 1,900 in `protocol/allhands` and 250 in `message/all_hands.go` |
| Packet types | One flood, and the packets of unicast delivery | 9 records in one kind of datagram |
| Duration constants | 3 | 20 |

The code grew. The old path was small because it reused unicast delivery for each recipient, which was its fault.

## Measurements up to commit 59d20f02

`mass-mayday` sends about 500 maydays in 10 s to 2,500 handhelds, under the peak load of jobs and messages. These figures are in virtual time (`swarmnet simulate mass-mayday --seed 8101`).

| Seed | Maydays | At the command post, p50 / p99 | At all hands, p50 / p99 | Jobs on time | Violations |
|---|---|---|---|---|---|
| 8101 | 480 | 48 / 105 ms | 191 / 487 ms | 100% | None |
| 8102 | 515 | 53 / 127 ms | 198 / 533 ms | 99.88% | None |
| 8103 | 500 | 54 / 131 ms | 198 / 525 ms | 99.97% | None |

On real processes, one 32-core host does not hold the whole scenario. A delivery costs its handheld about 0.26 ms, of which the signature takes 0.12 ms. That is 1.3% of a core for one handheld, but 32 cores for 2,500, and the peak load needs 20 more.
These runs shared a 32-core Xeon with other work. The whole scenario has not run on several hosts.

| Size | Seed | Maydays | At the command post, p50 / p99 | At all hands, p50 / p99 | Jobs on time | Violations |
|---|---|---|---|---|---|---|
| An eighth of the swarm and of the peak load | 9104 | 442 | 37 / 101 ms | 222 / 998 ms | 100% | None |
| Whole, on a saturated host | 9101 | 490 | 256 / 1,334 ms | 12 / 24 s | 39% | P5. The other jobs were refused within 2 s, and nothing was lost |

```sh
swarmnet bench mass-mayday --out runs/eighth --seed 9104 --job-rate 37 --message-rate 625 --set 'drones[0].count=19' \
    --set area.width_m=4200 --set area.height_m=4200 --set 'command_post.at=[1500,1500]' --set 'handhelds[3].placement.at=[1500,1500]' \
    --set 'handhelds[0].count=188' --set 'handhelds[0].placement.clusters=19' --set 'handhelds[1].count=115' --set 'handhelds[2].count=3' --set 'handhelds[3].count=6'
```

A lone mayday crosses about 470 of the mesh's 1,200 directed links. Repair then sends at most one small request and one response for each drone every 2 s, and one more over each new link, until the logs are equal.

On Wi-Fi:

| `swarmnet simulate` | At the post, p50 / p99 | At all hands, p50 / p99 |
|---|---|---|
| `wifi-two-radio --seed 9406 --duration 24s`, which overloads the mesh | 54 / 98 ms | 52 / 131 ms |
| `wifi-europe --seed 9406 --duration 40s`, which does too | 94 / 203 ms | 97 / 194 ms |
| `wifi --seed 8101 --job-rate 150 --message-rate 2500 --duration 12s`, with 15 maydays a second | 71 / 317 ms | 91 / 420 ms |
