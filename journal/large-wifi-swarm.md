# Jobs in a large swarm on Wi-Fi

**Problem.** 1,000 drones on three radios finished [about 40% of their jobs on time](idle-traffic.md#the-starts-lists-traced) at the load for each drone that 150 carry (`scenarios/variants/wifi-large.yaml`).

The runs below have 400 drones and 6,710 handhelds at the same density, with 533 jobs and 8,800 messages a second for 12 s, on seed 12001. The load begins when the drones are ready.

## What grows with the swarm

| Run | Jobs on time | Mesh busy |
|---|---|---|
| Before | 88.6% | 74% |
| The load begins 16 s later | 91.4% | 70% from its fifth second |
| No messages | 99.8% | 44% |

The access channels are no busier than with 150 drones. The messages collapse the mesh, which moves them to the third radio, and the jobs' throttle then refuses jobs.

| Term | Measurement |
|---|---|
| The paths of far messages | 39% of the messages go anywhere, over a distance that grows with the square root of the swarm |
| The channel's reuse | 400 drones carry 15,000 hops of deliveries a second, and 150 drones carry as many. Most drones of the small swarm are near its edge, where half of their range is empty |
| Rendezvous drones | Beyond the vicinity, a first message passes one. That is 30 to 50% of all hops of deliveries in these runs |
| Lookups | Once receipts were 4 s late, each drone asked for its unknown recipients: 11,000 hops a second, more than the deliveries |
| The directory's start | 3.2 MB/s in the first 3 s, beside 5.6 MB/s of deliveries. 0.5 MB/s of it was news that stalled links had rerouted |
| Windows | 24 far messages from each drone are several seconds of the whole mesh's capacity, and leave before the first far receipt returns |
| Survivor reports in the urgent class | Each goes to a team, which for searchers is spread over the area. Each hop costs two frames, and together they took a fifth of the mesh |

## Steps

The rows from the third on include the [new flow window](recovery-search.md) in successive drafts, and other changes of the same hours, so only neighboring rows compare. The drain was 2 or 3 s.

| Step | Jobs on time | Messages delivered, of 106,000 | What it showed |
|---|---|---|---|
| Before | 88.6% | 29,000 | |
| A congestion defers lookups, and registrations are repeated later | 86.6% | 24,600 | Relayed hops of the directory fell from 10,600 to 1,300 a second. Survivor reports had just moved to the urgent class, and took that room |
| The new flow window | 87.8% | 22,200 | |
| A busy share of 50% is a load of 1, on either radio | 91.7% | 11,100 | Hardly any message was admitted, but the collapse of the first seconds lasted |
| An idle window of 4, and reports are urgent only toward a post | 98.8% | 9,400 | |
| A vicinity of 40 drones | 99.8% | 14,300 | The start of the directory had taken the messages' room |
| With slots for near messages: the window and the vicinity follow the swarm's size, and the busy share is the usual one | 97.8% | 52,500 | |
| The same with a busy share of 55% | 99.0% | 45,400 | Chosen |
| **As built,** with later repetitions of urgent messages in a congestion | 98.5% | 42,700 | |

The later repetitions and the news that takes no detour were not measured by themselves. They rest on the counts of hops.
Seed 12012, which was not used for these choices, has 12 maydays instead of 2. There the jobs on time rose from 73.7% to 92.5%, and the messages from 26,100 to 41,200. Maydays reached the post in 2.0 and 1.8 s at p99.

## 1,000 drones

**The target of 99% is missed.** The row "with a busy share of 55%" gave **77.3%** for 12 s on seed 12001, and delivered 72,000 of 264,000 messages. That run took 1,400 processor seconds and 14 GB.

| On the mesh radio | Frames on the air at once, of 8.85 |
|---|---|
| Urgent frames | 2.7 |
| The link's own acknowledgements and probes | 1.4 |
| Ordinary messages | 1.7 |
| Second copies | 1.1 |
| Control | 0.9 |

The channel stayed 79% busy although the windows were at their guarantee. What stands in the way is the traffic that no window limits. 22 urgent messages and 10 survivor reports a second, with their predecessors, take 3,500 to 5,300 relayed hops a second.
Each goes twice, from the drone and from the sender, often by a rendezvous drone, and each hop is a frame and an immediate acknowledgement. Their timeouts of 0.3 to 0.6 s were shorter than such a path, which led to the last step.
A run in which every job sent a report finished 56% on time.

Ordinary messages cannot be carried at this size either. The far ones need about 190,000 hops a second, and the mesh carries an estimated 20,000 beside the jobs.

## Not built

| Idea | Expected gain |
|---|---|
| Anchor lists reach every drone slowly after the start, and only handovers stay in the vicinity | No first message would pass a rendezvous drone, which halves its hops. It costs 33 KB on each link, and goes stale where drones fly far |
| The sender's copy of an urgent message waits for a timeout in a congestion | Half of the urgent hops. It delays that message whenever its drone fails |
| A long path acknowledges an urgent message late | Up to a sixth of the mesh. It ends the hedging on that path |

## Wrong guesses

- That the start of the directory was the cause. A load that began 16 s later gained 3 points.
- That a lower busy share would suffice. It acts only after the first windows have collapsed the mesh.
- That `jobs.report_fraction: 0` turns the reports off. It makes every job report, so the run that was to bound their cost showed the opposite.
