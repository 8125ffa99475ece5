# Routing without positions

**Problem.** Forwarding was link-state within four hops and position-based beyond ([routing.md](routing.md)). Two drones
without a fix at the end of a line were unreachable, and with no GPS at all the open area lost 8.4% of its datagrams. The same
design fed overload: a datagram for an unreachable node searched for up to 48 hops, and every datagram ran an A* search on every hop.

## Options

| Option | Verdict |
|---|---|
| Link-state everywhere | Measured earlier: 1.8% loss in a valley, and memory for every link |
| Route requests when positions fail | Without GPS every drone floods all the time. Not built |
| Positions, with a distance vector as the fallback | Needs all of the next row and keeps the search. Not built |
| A distance vector over drones, and an anchor drone for each handheld (chosen) | About 2 bytes a route; unreachable is known at the source |

Loss, p99 in ms and relays per datagram, seed 11 for 20 s. The new column is from an intermediate step, before the last three rows of the next table.

| Scenario | Positions | Distance vector |
|---|---|---|
| Open area | 0.010%, 108, 3.5 | 0.005%, 112, 3.6 |
| 60% storms | 0.020%, 152, 3.5 | 0.059%, 176, 3.6 |
| Partition | 0.069%, 106, 5.8 | 0.235%, 110, 3.8 |
| 9 km ridge appears | 0.20%, 252, 5.3 | 1.37%, 136, 4.6 |

The ridge is a real loss: a search finds its way at once, while distances need up to 2 s. We accepted it because messages are
sent again, and a search costs most when the swarm can least afford it. Holding datagrams until the routes settle would hide the
loss in this study, and we expect no earlier delivery from it than from the retry; it was not built.

In overload the change alone (a 14 s version of `surge.yaml` on 24 modelled cores, one seed) gave:

| | Forwarded | Rerouted or refused a reroute | Dropped after searching | Jobs on time |
|---|---|---|---|---|
| Positions | 2,275,000 | 85,000 | 10,400 | 42.2% |
| Distance vector | 746,000 | 32,000 | 2,200 | 45.5% |

On `dense.yaml`, where paths are two hops, it changed neither goodput nor forwarding. Selecting next hops fell from 6.5% to 1.5%
of the simulator's profile on `peak.yaml`, and from 3.5% to 1.1% on `dense.yaml`.

The final figures, after the link layer's own changes, are in [docs/routing.md](../docs/routing.md).

## Counting to infinity

| Step | Ridge loss | Dropped after circling, partition |
|---|---|---|
| Advertise the newest sequence number of any neighbor, with a slack of 8 hops (20 s) | 2.39% | 1,323 |
| Advertise the chosen route's number, as Babel does; slack 4 (20 s) | 1.37% | 899 |
| No penalty for an anchor alone (12 s from here on) | 2.26% | 596 |
| Announce every increase at once | 2.30% | 527 |
| Slack 2 | 2.29% | 439 |

- In the first step a fresh number revived the dead route beside it, and the ridge took 8 s to settle.
- An anchor that had lost its handheld cost more than the drones leading to it, so datagrams circled around it.
- What remains is the numbers already in flight: each of three or four sweeps the cut-off region before the last retraction.
- We expected a timeout to be simpler than feasibility. No timeout fits both a 1 Mbit/s relay and a 20 Mbit/s mesh.
- Inspecting routes on a static grid passed on one seed and found two-drone loops on four of eight. One missed beacon raised a
  link's cost by more than two hops, and the drone chose a neighbor that routed through it. Such neighbors now carry a penalty.

## Detours under load

20 drones at the density and overload of `dense.yaml`, 10 s, one seed. Each row adds to the one above.

| Change | Forwarded | Jobs on time |
|---|---|---|
| Bulk leaves a stalled or lossy link | 35,300 | 61.4% |
| Bulk stays until the link breaks | 28,600 | 62.5% |
| A relay must beat a direct link by one hop | 13,200 | 66.0% |

Saturation makes a link look weak, and the relay's radio is as saturated. The allowance later became limited to the link's
weakness, because it also held datagrams in a long queue.

## A hot destination

60% of 2,500 messages/s go to a command post on 4 Mbit/s access radios. Message p99 in ms, seeds 2 and 3:

| Change | p99 |
|---|---|
| Three drones serve a handheld | 708, 1,999 |
| Also price the radio's queue and a busy neighbor's round trip | 616, 1,769 |
| Also advertise a busy access link as lossy | 562, 1,577 |
| The second row with five drones | 452, 658 |

With five drones, the prices of the second row were worth little (515 and 980 against 680 and 1,052 on a later build), and they
cut the goodput to one saturated recipient from 0.73 to 0.65 of its link. They were removed. Pricing the whole round trip doubled the p99.

## The tail at peak

Five settings of the link cost moved the open area's p99 only between 112 and 122 ms, so the old weights stay. The tail is
long paths with a loss or two. Sending messages twice on the weak links of paths of six hops or more takes it from 108 to 90 ms;
on all their links it gained 6 ms more, in an earlier run. On `peak.yaml` (6 s, one seed) the message p99 falls from 140 to 123 ms, for 2% more
modelled processor time on drones.

## Not done

A handheld still filters every link that it hears, and only predicts lazily. All beacon handling is 5% of the profile of
`dense.yaml`, and placement needs the weaker links to spread a crowd. The flood limits remain beside the retry budget: they
police first transmissions, and a busy node must not stop relaying an all-hands message.

## Figures of each scenario

[The manual](../docs/routing.md#measurements) has the method. Means of seeds 21 to 23 at 150 drones, in virtual time, as of release f086509; the last two rows are seed 21:

| Scenario | Loss (worst seed) | p50, p99 (ms) | Relays per datagram | Control per drone (KB/s) |
|---|---|---|---|---|
| `open`: the reference area | 0.00% (0.01%) | 21, 89 | 3.8 | 4.0 |
| `storm`: 60% of links flip | 0.08% (0.14%) | 21, 179 | 3.6 | 5.0 |
| `narrow`: a 48 km valley | 0.06% (0.08%) | 25, 191 | 8.4 | 4.2 |
| `partition`: split for 10 s | 0.19% (0.24%) | 16, 87 | 3.5 | 4.2 |
| `ridge`: a 9 km obstacle appears | 1.47% (2.37%) | 21, 107 | 4.8 | 4.3 |
| `sparse`: 110 drones that keep splitting | 0.63% (1.24%) | 19, 91 | 3.4 | 4.2 |
| `open` with no GPS | 0.01% | 20, 88 | 3.6 | 3.7 |
| `scenarios/large.yaml`: 1,000 drones, the first 4 s | 0.11% | 14, 196 | 7.3 | 15.1 |

Control traffic took at most 2.3% of any link in any second, in both directions together. [The directory's entry](directory-lookup.md#measurements-up-to-commit-59d20f02) has later figures.
