# A message window that counts load

**Problem.** On `corridor.yaml`, 20 reports a second took 53 s over links that were nine tenths idle, because all holders shared
one minimum latency and a near one made every far one look congested. Over 100 ms links, 396 messages of 20 KB (3.2 s of airtime)
took up to 47 s: slow start needed seven round trips of 1 s, and each burst then overflowed a queue.

| Option | Verdict |
|---|---|
| A window for each holder | Not built. 150 minimum windows of 24 KB are 3.6 MB at one command post |
| One window in bytes, with a baseline for each holder | Not built. The right size still depends on the mix of distances |
| One window in *load*: a message costs its airtime on the own link, divided by its holder's round trip | Chosen. A load of 1 fills the link at any distance, so there is nothing for slow start to find |

The same type serves submissions. Each row adds to the one before; times are the worst of 20 seeds, in seconds.

| Change | Stored in | Delivered in |
|---|---|---|
| The load window | 21.5 | 20.2 |
| Pacing at the link's rate, and a request timeout of two targets | 10.5 | 11.1 |
| Three hops assumed before the first sample, and a larger window | 22.7 | 13.9 |
| Link queues of 1 MiB, later four times a hop's bandwidth-delay product | 23.0 | 8.9 |
| The delay-based link layer, and an excess of a third of the round trip | 8.4 | 6.8 |
| Large predecessors of a mayday travel in the ordinary class; start at full load | 18.2, typically 5.1 | 67.6, typically 5.3 |
| A repeated request may grow the window; an overtaken one expires early | 27.3 | 6.0 |
| 4 MiB for the link's reassembly | 6.2 | 6.0 |

No seed of 80 then exceeded 6.5 s. Every outlier was a silent loss below this layer, and none was the window:

- A relay's queue was smaller than what one retransmission on the hop before releases at once.
- The link repeats urgent segments early. A backlog behind a mayday paid for that, and filled the queue that other maydays use.
- The reassembly buffer evicted 65 datagrams whose fragments it had acknowledged. Custody repaired them one per round trip, and
  still would: only the first copy of a sequence times out.

My wrong guesses: that offering again to the same partner would cure the last (18 to 27 s on that seed; it stays because it avoids
sending the parked successors twice), and that a repeated request should give no sample at all, which left the window at zero for a minute.

## Heuristics, switched off one at a time

Each ran two seeds of ten drones with rough radios, a storm and a crash, a 20-fold flood, and the tests. With all of them on, message p99 was
166 and 165 ms. The slowest mayday of the flood ranged from 189 to 556 ms with no pattern.

| Off | p99 in ms | Decision |
|---|---|---|
| Avoiding a drone for 2 s after a failure | 170, 162 | Deleted |
| A penalty for busy drones | 166, 164 | Deleted |
| No push behind an announced message | 169, 158 | Deleted |
| Delaying an acknowledgement to share the receipt's datagram | 169, 160 | Deleted |
| Urgent submissions at the front; two delay targets; a limit on the uplink's queue | 166, 165 each | Deleted. A send that a full queue refuses is now simply repeated |
| The round-trip estimate; longer timeouts on a working link; repeating all after a lost announcement | 172, 162; 172, 161; 166, 165 | Kept for long paths, overload and backlogs, which these runs lack |
| Two probes per answer; the offline poll; the restart hint; two rules for delivering without custody; preferring a loaded ferry | Within 4 ms | Kept for partitions and absent recipients, which these runs lack |
| Probe ranks and spacing; two urgent retry rules; the request count; the closest-approach rule | Within 4 ms | Kept: a test fails without each |

That saved about 60 lines, while persons, backlogs and the throttle added 700.

## Successors of a damaged copy

In about one trial of 4,000, damage took the only copy of an unacknowledged message, its sender lost its disk, and the successors
stayed on the drones for ever. Letting the recipient skip would be a guess, and deleting after a timeout loses acknowledged messages in a
partition. The first fix dropped a successor if the drone knew the lost key and its partner lacked the successor. It missed a truncated
log, whose keys are gone, a second restart, and successors that arrived after the restart: about one trial in 3,000.

Each record now names its unconfirmed predecessors. After damage, a copy whose predecessor is neither present nor delivered is an *orphan*.

| Option | Verdict |
|---|---|
| Delete orphans and their successors at start; the partner sends acknowledged ones again | Built, and wrong. With one damaged record on each drone it lost 6 of 12 stored messages. I had dismissed that as a double failure |
| Keep an orphan unrepaired until an undamaged partner says that it lacks it, and then drop it with its successors | Chosen. A marker on disk carries the state across restarts. If that partner never returns, the copy stays |

## A sender that restarts before its acknowledgement

In 2 trials of 4,000, a delivered message stayed `stored` for ever. Its sender had restarted, and learned of the custody before it submitted again.
Only a submission started its own attempts, so after one lost report it never asked for the receipt. The acknowledgement now starts them too.
