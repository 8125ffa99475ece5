# Which drones become neighbors on a shared channel

**Problem.** With 150 idle drones, beacons with routes and directory records kept the mesh channel 56 to 70% busy ([baseline](wifi-baseline.md)). A fixed signal threshold chose the neighbors, and left a sparser swarm without links.

The figures are single runs of 10 s of `routing-study -mesh RATE` on `wifi-mesh.yaml`, seed 1, on the mesh radio alone. The link layer changed between the tables, so compare only within one. "Lost" is mostly late by more than 5 s.

## Beacons and updates

| Step | Idle channel busy |
|---|---|
| Beacons once a second without routes; changes as unicasts to 5 or 6 neighbors, every 100 ms | 93%: a collapse |
| At most one update in flight on a link, every 300 ms, built when it is sent | 81%, with the directory's records in the updates |
| No records; the coverage class follows the farthest link | 27% |
| [Bursts](burst-transport.md) in the link layer | 24% |
| Short links, and the [radio's settings](mesh-radio-settings.md) | 15% |
| [Link state](mesh-link-state.md), and then half as many lists | 17.5%, then 14 to 15%; 10.4% without blockages |

The goal was 10%. Beacons take 5.5%, and the probes of blocked links about 4%.

**Wrong guesses.** That unicast updates are free: their frames are not, and a wave of them outlasts itself unless each link waits for its previous update. That the signal alone ranks links: shadowing made drones at 2.5 km look near,
beyond the coverage class, and each attempt cost eight frames. Moving the signal toward the positions cut the requests for links from 37 to 12 a second.

## The cost of a link

At 6,000 datagrams a second, with a fixed window of 255 slots:

| Cost, with d in km | Lost | p99, s | Links per drone |
|---|---|---|---|
| 1 + (d / 1.8)² | 18.6% | 10.7 | 6.4 |
| 1 + d² | 7.9% | 11.0 | 5.7 |
| 1 + (d / 0.7)² | 5.6% | 9.9 | 5.3 |
| **1 + d⁴** | **0.02%** | **4.7** | 4.2 |
| 1 + d², and one replacement ends a link instead of two | 3.7% | 10.1 | 3.7 |

The sixth power was worse than the fourth (7.2 against 4.5% at 8,000). The reason is in the share of packets that arrive at the first try or a retry: 92% below 500 m, 70% at 750 to 1,000 m, and 53% from 1,250 m.
A busy channel hides preambles, so only energy detection, at 2.3 km, keeps another sender quiet.

One replacement instead of two gave 3.0 links per drone and a slightly better p99 (3.4 against 4.1 s), but lost 0.26% at blockages instead of none.

**What did not help.** Costs that grow with the channel's busy share (p99 5.1 against 4.1 s), with a link's backlog (5.0 against 4.2% lost under overload), or with its measured wait (5.1 to 6.0 against 5.4 s on seed 31, and 4.1 to 4.4 against 4.6 s on seed 1).
The drones in the middle are slow on all their links, and a path around them is sensed there too.

## Bridges

The first rule ended a long link if a neighbor had a route of similar cost. Two clusters 4 km apart then split for seconds: each side ended its bridge because of one that the other side was ending.
Ties broken by the drones' IDs did not prevent it. A link now ends only if it is not in the minimum spanning tree of the lists.

In a storm that broke 30% of the links, 1.15% of the datagrams were lost, and some drones were unreachable. With a spare link selected as soon as fewer than two work, 0.36% were, and none was unreachable (seed 31, 5,000 a second).

## Figures at 494868f5

[The manual](../docs/mesh.md#measurements) has the method. These are 150 drones with the blockages of `wifi.yaml`, on seed 41.

| Run | Datagrams/s | Lost | p50, p99 (ms) | Urgent p99 (ms) | Mesh channel busy |
|---|---|---|---|---|---|
| Idle; ready after 5.1 s | 0 | | | | 13% |
| `three_radio` | 9,000 | 0.002% | 208, 1,674 | 448 | 34% |
| With 300 copies a second | 13,000 | 0.003% | 230, 2,506 | 458 | 49% |
| Three drones are killed. Routes to them last 5.0 s on average, and at most 6.0 s | 5,000 | 0.013% | 192, 1,584 | 346 | 29% |
| A storm breaks 30% of the links for 5 s | 5,000 | 0.52% | 222, 2,904 | 472 | 36% |
| `two_radio` | 5,000 | 0.005% | 216, 1,674 | 416 | 33% |
| `europe` | 1,000 | 0.000% | 196, 1,538 | 452 | 21% |
