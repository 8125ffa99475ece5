# A smaller router

**Problem.** `net/route` had 2,664 lines and 91 numeric constants. [An earlier ablation](message-ablation.md) found that most rules gain
nothing at 60 drones, and kept them all because they were meant for 1,000 drones or for overload.

**Method.** A throw-away build had a switch for each rule. `routing-study` ran each for 18 s on ten seeds, with 61 drones in 13 km × 4.5 km.
*Storm* flips 60% of the links every 6 s. *Faults* kills drones, splits the swarm, heals it and raises a ridge. *Slow* has 2.5 Mbit/s radios and 700 handhelds,
so that the load starts with two thirds of the directory. The result was then compared with the old code in whole simulations and at 1,000 drones.

## Each rule alone

The baseline loses 0.16% in *storm* and 0.91% in *faults*, with a p99 of 177 and 108 ms. The noise of a ten-seed mean is about 0.04 and 0.1 points of loss, and 2% of the p99.

| Switched off | Loss, in points: storm | Faults | Other effect | Now |
|---|---|---|---|---|
| Avoiding the last six drones | +0.13 | +0.45 | | Kept |
| The same, except the previous drone | 0.00 | +0.02 | | Kept; see below |
| A second copy on weak links of long paths | -0.03 | +0.02 | p99 +5% and +13% | Kept |
| Registration at a rendezvous drone | | | *Slow*: loss +1.9 | Kept |
| The destination's record in the header | 0.00 | 0.00 | *Slow*: loss +0.4 | Kept |
| Hysteresis in the choice of an anchor | -0.03 | -0.04 | Control bytes +6% | Kept |
| The allowance for a weak direct link | -0.01 | +0.02 | Relays +4% at a hot destination | Kept |
| The origin's record in the header; the penalty for a route that may lead back; the slack's share of the distance | -0.01 to -0.05 | -0.02 to +0.04 | | Kept: each takes a few lines, and serves replies at a boot, loop-free routes or long paths |
| Standing in for an unreachable anchor at once | -0.03 | +0.01 | | Kept; see below |
| Announcing every growth of a distance | -0.02 | +0.03 | Relays +2%, control bytes -2% | Kept; see below |
| Each drone's list of the handhelds that it serves | +0.02 | +0.13 | Relays +1 to +5%, control bytes -2% | Replaced |
| The hazard term of a link's cost | -0.05 | +0.02 | | Replaced |
| Skipping records that neighbors have heard | -0.03 | -0.04 | | Deleted |
| Two priorities of gossip (`scope_hops`) | -0.02 | -0.08 | | Deleted |
| Correcting a neighbor's old record | -0.05 | 0.00 | | Deleted |
| The cache of next hops | -0.04 | -0.02 | | Deleted |
| A penalty for stale routes | -0.04 | -0.03 | | Deleted |
| A new sequence number for a new link | -0.01 | +0.05 | | Deleted |
| Recomputing routes when a link's cost jumps | -0.02 | +0.04 | | Deleted |
| Keeping routes across a false break | -0.02 | 0.00 | | Deleted |
| A relay's best mesh link in a handheld's ranking | -0.01 | +0.01 | | Deleted |
| A handheld tries its preferred drones first | -0.02 | +0.08 | | Deleted |
| The age limit of a reroute (two seeds) | 0.00 | 0.00 | It never applied | Deleted; the retry budget bounds reroutes |

## Replacements

| Before | After |
|---|---|
| Lists of served handhelds, in segments, to find another last hop | The five drones that the handheld already names in its own beacon |
| A list of lost handhelds, a queue of returned ones, and a search for regained anchors | One pass over the directory, four times a second |
| Route changes, and route segments in which an omitted ID means a retraction | One list of routes, in which distance 0 is a retraction |
| A byte with 8 loss levels and 32 hazard levels, and a table of its costs | A cost in hops: 1 + 4 × loss / (1 − loss) + 4.5 × √(break probability) |
| Three rules for a second copy | One function |
| A flood's hop limit of 16,383, and a beacon version beside the packet version | Nothing |

## Wrong guesses

- **Rules that each gain nothing do not gain nothing together.** With everything within the noise deleted, *faults* lost 0.44 points more and *storm* 0.10. Several rules
  cover for each other. The full trace gave back 0.17 in *faults*, and standing in at once 0.19. Announcing every growth gave back 3% of the relays.
- **I blamed the lists for a worse tail.** Message p99 on `dense.yaml` rose from 169 to 210 ms, and the old code without lists gave 193. A small version of the
  lists, which kept only the best last hop in each record, gave 225. The cause was my weight of the break probability, which I had fitted to the old curve:

| Weight of √(break probability) | `dense.yaml`, message p99 | `third.yaml` | Relays in *faults* |
|---|---|---|---|
| The old cost | 174 ms | 108 ms | |
| 3 | 212 | 114 | +1% |
| 4.5 (chosen) | 158 | 102 | +4%; +1% with half the weight of loss |
| 6.5 | 143 | 101 | +6% |

  The latencies are one seed. The measured loss of an idle link is mostly noise, and doubling its weight only added 4 to 8% of relays.
- One condition for all second copies, a link of at least 8 Mbit/s, cost *slow* 15% of its p99. Only job signals have it.
- The cache of next hops had a second job, which the study of single messages cannot see: it kept a relayed transfer on one path for 100 ms. Without it, the chunks spread over four narrow
  links, and admission forecast from a rate that did not last. An infeasible job was admitted in 23 of 96 cases instead of 7. Bulk data now ignores queues, which gives 0.
- Without a limit, a datagram for a vanished handheld went 17 times between its five drones. The search ends after five detours.
- The rule that gives a directory backlog more of each beacon showed no effect below 1,000 drones. Without it, they had 52% of the directory after 11 s instead of 71%. It is back, and gives 67%.

## A regression on one mesh channel

The ablation used no shared air. With one mesh and one access channel (`bench/wifi/sizing.sh per_band 802.11a compressed 16 7001`), the smaller router
relayed 3.7 times as many datagrams. Around the command post every access link has a queue, so drones passed each datagram to one another in search of a better last hop,
and overloaded the mesh channel too. Each row is one run of that seed, whose share on time has a noise of about 2 points.

| Router | Jobs on time | Message p99, s | Detours | Relayed | Absences |
|---|---|---|---|---|---|
| 7d10bdd, with its own link layer | 89.9% | 6.2 | 13,000 | 181,000 | 61 |
| The smaller router | 82.3% | 27.8 | 126,000 | 671,000 | 487 |
| Only one change of the last hop, and routes kept across a false break | 81.7% | 25.0 | 88,000 | 534,000 | 438 |
| A direct link on a shared channel is always taken | 83.4% | 14.4 | 29,000 | 290,000 | 372 |
| And queues on a shared channel are ignored | 85.8% | 12.1 | 14,000 | 237,000 | 355 |
| And the absence timeout counts from the loss of the link | 88.2% | 11.4 | 13,000 | 228,000 | 214 |
| Those three, with half the weight of the break probability | 86.7% | 9.8 | 8,000 | 181,000 | 190 |
| Those three, with no cost for a stall, and routes kept across a false break | 86.1% | 9.2 | 15,000 | 202,000 | 208 |
| Those three, and a handheld favors its preferred drones | 84.3% | 18.4 | 41,000 | 376,000 | 231 |

A handheld on a shared channel sends a beacon every 3 s, so its record was often as old as the timeout, and any short break made it absent.

**I took the detours for the cause, and they were a symptom.** The cause was a storm of handshakes, which commit 9455956 ended. After it, on seeds 7301 to 7303:

| Router | Jobs on time | Message p99, ms | Link breaks | Absences |
|---|---|---|---|---|
| The smaller router | 97.4 to 100% | 414 to 548 | 334 to 661 | 48 to 64 |
| With those three changes | 98.2 to 100% | 478 to 588 | 652 to 1,128 | 10 to 12 |

Only the change of the absence timeout is kept. The two rules for shared channels had no effect on six seeds of `shared-air.yaml` either.
