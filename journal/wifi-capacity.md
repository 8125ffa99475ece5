# From one job a second to two hundred on Wi-Fi

**Problem.** At [the baseline](wifi-baseline.md), 150 drones missed deadlines at any load. The target is 300 jobs and 5,000 messages a second. [The manual](../docs/wifi.md#what-the-protocol-carries) has the present figures.

## The order of the work

Each layer's traffic was enough to collapse a channel, so no change could show its gain alone in a whole swarm. All layers therefore got a crude version at once, and each was then refined against the next bottleneck.
Their own entries have the gains of single changes, measured on reduced swarms.

| Commit | Added | `wifi.yaml` at its whole load, seed 1, 12 to 15 s | Bottleneck |
|---|---|---|---|
| 31f5f2af | Baseline | No job on time | Beacons and handshakes |
| 5a55d46d | Access channels, batches and bursts, few mesh links, grants, the third radio, the 7-bit plane | 15% | The mesh: 45% of its frames collided, and batches went at 21 Mbit/s on 80 MHz |
| c337c79e | Postponed message copies, fewer job signals, a better coder | 47% | The mesh, at 19 Mbit/s; access, where two thirds of the uploaded packets were retries |
| 1ae4d6e5 | Link-state routes, the directory by lookup, flow control, rate masks, wide windows, slots for copies | 60% | The mesh, at 48 Mbit/s; the third channel, with 37% collisions |
| d71f26b3 | Refinements | 77% (seed 9301, 30 s) | Both wide channels |

`wifi-small.yaml` ran on real processes at its whole load, alternately with the baseline (30 s, a drain of 20 s, a 32-core host, emulator lag p99 under 6 ms):

| Seed | Jobs on time at 31f5f2af | At d71f26b3 | Job p99 | Message p99 | Urgent p99 | Frames per message |
|---|---|---|---|---|---|---|
| 9311 | 0% | 100% | 684 ms | 602 ms | 330 ms | 6.0 |
| 9312 | 0.19% | 100% | 682 ms | 629 ms | 351 ms | 6.1 |
| 9313 | 0.14% | 99.93% | 769 ms | 550 ms | 1,913 ms | 5.7 |

## What limited it at d71f26b3

| Limit | Measured | Reference |
|---|---|---|
| Second copies | 200 jobs/s pass without ordinary messages | The frame-level prototype, without overhearing, passes 200 and has 54% on time at 300. With overhearing it passes 300. The roofline is 1,065 without, and 1,659 with |
| Messages on the mesh | It saturates between 1,667 and 2,500 a second, at about 50 Mbit/s with over 40% of the packets retried | The prototype carries 5,000 at 77 Mbit/s. It has no movement, blockages or directory |
| Overload | At the whole load, 50,484 messages arrive in 90 s: a third of the rate that it carries without an overload | The flow window shrinks with the channel's busy time, whoever causes it |
| `europe` | With 17 messages a second, its mesh still carries 2.5 MB/s with retries, and is half busy. The directory's and the routes' traffic is the suspect | The roofline is 122 jobs/s without overhearing |
| Urgent p99 | A mayday's flood in batches reaches its last handheld after 1.2 to 1.9 s | Flooding it urgently on every link gave 0.5 to 0.7 s, but its collisions lowered the rates and delayed ordinary messages. A spanning tree is untried |

## Wrong guesses

- That the second copies would fit on the third radio, since five frames of 130 Mbit/s fit on the air. Rate control reads collisions as a weak signal, and the frames went at 50 to 70 Mbit/s.
- That unicast bytes on the mesh are nearly free. They are at 175 Mbit/s, but not at the rates to which collisions drive it, and a message passes about ten relays with its receipt.
- That 25 drones predict 150. At 5a55d46d they had every job on time, at the same density, while 150 had 15%. A frame is sensed for almost 6 km, so the small swarm has nearly the same mesh capacity for a sixth of the load.

## Costs

`net`, `protocol` and `store` grew from 41,948 to 49,099 lines, because links, routes, uploads and flow control each have a second mechanism for shared channels.

`peak.yaml` on real processes, alternately with f8f3d34d (25 s, seeds 9201 to 9203, at d14bf5ec), used 0.114 to 0.116 cores for each drone instead of 0.094 to 0.105. That includes the verification of scans.
The host was starved in five of the six runs, with an emulator lag p99 of 33 to 68 ms, so their latencies say nothing. On time were 83, 96 and 88% of the jobs, against 85, 99.96 and 90%.

## From a hundred jobs a second to two hundred

[The time budget](time-budget.md) has the whole swarm before and after, and what limits it now. These are runs of `wifi.yaml` at its whole load, with seed 9402, 30 s and a drain of 5 s.

| Commit | Added | Jobs on time | Messages delivered | Mayday at all hands, p99 |
|---|---|---|---|---|
| eba6f1dd | | 70% | 15% | 2.0 s |
| Near c91e3d12 | [Lean deliveries](lean-deliveries.md), [less idle traffic](idle-traffic.md), [rate masks on access](access-airtime.md) | 80% | 19% | 2.0 s |
| 2c9a3268 | Pairs that [overhear](overhearing.md), strong links on the third radio, [broadcast maydays](mayday-broadcast.md) | 73% | 29% | 0.17 s |
| Near ebd1da5e | [Flow control](flow-control.md), grants by the copies' airtime, visits to a near drone's channel | 92% | 51% | 0.12 s |

Savings alone hardly moved the whole load, because the channels collapsed beyond their capacity whatever it was. Only the two controls turned them into goodput. `net`, `protocol` and `store` grew from 49,099 to 54,778 lines,
which include the links between handhelds and the scans on several cores.
