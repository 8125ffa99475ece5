# Access channels

## The problem

All 2,650 access radios of `wifi.yaml` were on one channel, and the link layer started a session with every node that it heard. A signal threshold kept that bearable, and left 1 to 2% of the handhelds without a drone.
The swarm carried about one job a second.

## The benchmark

The mesh collapsed at a lower load than the access links, so whole runs said little about them: four settings that differ by a factor of two below gave 15 to 19% of jobs on time.
A throwaway test therefore loaded only the access links of `wifi.yaml`'s layout, through the real link layer:

- 300 uploads a second of 80 chunks, from random handhelds to their own drone, at most two at a time for each drone and oldest first.
- 5,000 datagrams a second of 360 bytes in each direction, 14% of them with the command post's staff, each answered by a deferred datagram of 20 bytes. Three urgent datagrams for each upload.

The figure is the share of uploads that finish within 1 s, over 5 s after 5 s of load. It is for seed 1 unless a row says otherwise. Near saturation, differences under 2 points are noise.

## The first channel

| Plan | Nearest drone on the same channel, 5% / median | Within 1 s |
|---|---|---|
| ID modulo 11 | | 89.4%; seed 2: 85.9% |
| Rows of 13, each shifted by 3 | 1,110 / 2,330 m | 96.4% |
| **Rows as even as the fleet allows, each shifted by 3** | 1,990 / 2,740 m | 98.0%; seed 2: 94.0% |

The choice must be made at the start. A channel with radar detection otherwise costs 60 s of silence, and those are 4 of 11. At that time a drone knows its ID, the roster, and a position that is up to 1 km from its station.

A lattice over the position was rejected without a run. With that much scatter, nearly half of the drones would share a lattice cell, and so a channel, with a drone 500 m away. The ID has no such collisions.
**It does assume that the fleet is numbered along rows, as the scenarios' fleets are.** With `pattern: waypoint`, where the ID says nothing and the edges are poorly covered, 59% of only 200 uploads a second finish within 1 s.

## Changing channels: tried, and removed

Each drone knows the channels and positions of its nearest 20 to 30 drones by gossip. It moved to the channel with the least sum of load over squared distance, if that was better by a factor.

| Variant | Changes | Nearest on the same channel | Within 1 s |
|---|---|---|---|
| ID modulo 11, fixed | 0 | | 89.4% |
| Factor 1.6, at any time | 29 in the last 7 s | | 74.5% |
| Factor 1.3, only in the first 6 s | 91 | 340 / 1,410 m | 67.7% |
| The same, and later when 60% busy | 139 | 630 / 1,890 m | 77.9% |
| Even rows; factor 3, when 65% busy | 0 | 1,990 / 2,740 m | 98.0% |
| That rule on `waypoint`, against no changes | 10 | 380 / 1,490 against 350 / 1,250 m | 56.9% against 58.6% |

The wrong guess was that a greedy choice from actual positions must beat a plan by station. Gossip takes 1 to 3 s, so neighbors chose the same free channel at the same time, and the distances became worse than
those of any fixed plan. Each change also left old channels in the handhelds' tables, and joins failed by the thousand. A slower rule would need minutes, and drones meet new neighbors every minute.
Commit 313e90fe has the last variant. Only a radar now changes a channel.

## Other loads

| Profile | Uploads and messages a second | Within 1 s |
|---|---|---|
| `three_radio`, seeds 1, 2 and 3 | 300 and 5,000 | 98.6%, 94.1% and 91.5% |
| `three_radio`, seeds 2 and 3 | 150 and 2,500 | 100% and 99.5% |
| `wifi-faults.yaml`'s crowd, without the events | 200 and 3,300 | 98.9% |
| `two_radio` | 150 and 2,500 | 98.0% |
| `europe` | 60 and 1,000 | 94.7% |
| `three_radio` with `ground_loss_db: 10` | 100 and 1,700 | 29.9% |

Those rows are from before handhelds preferred drones that have a near neighbor, which shortens the second copies and lengthens the access links. With that preference as of cb72ee40, the first row is about 95%, 87% and 80%.

**So the access links alone miss 99% at the peak load.** The late uploads are in cells with a drone of the same channel within 2.2 km, or with handhelds beyond 1 km.

## Not built

Groups of neighboring drones on one channel, which overhearing needs. They are the opposite of this plan: they put a drone of the same channel within 1 km of every cell, so a group must schedule its uploads as one cell.
