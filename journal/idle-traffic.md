# The traffic of an idle swarm on a shared channel

**Problem.** With 17 messages a second, the 20 MHz mesh of `wifi-europe.yaml` was 35 to 42% busy for good, and 29% of the messages were undelivered after 45 s. That channel delivers about 1.1 MB/s, summed over all hops.
The report counts a datagram once, whatever its hops, so a temporary counter summed the hops and bytes on the mesh by protocol. All figures are single runs in virtual time, on seed 9401 unless stated.

| Kind | KB/s on the mesh, before retries | Cause |
|---|---|---|
| News | 170 to 340 | 12 bytes for each record, to 3.6 neighbors, and 536 copies of a vicinity that lasted for up to 50 s each |
| Registrations and answers | 110 to 330 | Three paths of seven hops, with an envelope of 70 bytes around 12 |
| Link lists | 130 to 320 | 25 a second, over every selected link |
| The mission log's comparisons | 100 to 260 | Every handheld within 25 s of its start, with a timeout of 1 s on a path of 2 to 5 s |
| Duplicate keys | 12 | Left as it is. Telemetry and presence send nothing on the mesh while no console or user asks |

**The need.** 40 handovers a second, at about 3 bytes each to 150 drones, are 18 KB/s. A start needs 2,500 × 150 anchors of about 1.5 bytes, or 0.6 MB. It took over 13 MB.

## Steps

| Step | Ready | All drones know 2,450 of 2,500 records | What it showed |
|---|---|---|---|
| Before | 14 s | After 60 s | |
| News on the flood links; registrations hop by hop, without answers | 14 s | 34 s | The copies were now the largest part. Each followed a table that kept growing |
| A copy is a snapshot in the outbox; news waits for the routes; lists on the flood links | 9 s | 2,244 after 24 s | The start still needed 2,500 × 12 bytes on each link, and a fifth of the news went by a relay |
| Anchor lists; no positions; never by a relay; a timeout of 5 s for comparisons | 9 s | 18 s | Control frames took 236 KB/s with their retries, against 562 to 1,026 |

With the comparisons spread over 62 s, and no load (seed 9403), the channel is 13.5% busy from 28 s on. Lists take 100 KB/s, comparisons 50, news 45 and registrations 25.
**The aim of 5% is missed.** Most of the rest is frames and not bytes: 440 updates a second with their acknowledgements, 150 beacons, the probes of blocked links and 90 frames of handshakes.
Under load the updates share the frames of messages.

On links that do not interfere, `routing-study -seed 21 -duration 4s large.yaml` lost 0.015% of its datagrams instead of 0.22%, with 17 instead of 22 KB/s of control traffic for each drone.

## Options that were not built

| Option | Why not |
|---|---|
| A coarse location, such as a home drone, that changes only when its owner walks on | It would save about 35 KB/s of news, or 3% of the channel. The death of a home drone needs further states |
| Lists that travel far only every 15 s | About 35 KB/s. A distant drone may then hold no list that names a living one, and an old list keeps a dead one reachable |
| A tree for each anchor, from the link state | Two drones with different lists each leave a neighbor to the other, and its whole subtree misses the news. Flood links depend only on the neighbors' lists, and keep cycles |
| Records in mesh beacons | Only the neighbors have a beacon's key |

## Wrong guesses

- That the directory was the only suspect. The mission log took as many hops, and appears in no table of datagrams.
- That the news on the flood links reaches every drone. In a random test of crashes and partitions, 3 of 150 steps left up to six drones with a former anchor. Two anchor lists of one handheld do not replace each other either.
  The former anchor forwards, so both cost only a hop. Sending a handover in full where another list may be on its way did not close the second gap, and was dropped.
- That lists may skip a link without repair. A flood link can have failed 4 s before anybody knows, so the link that replaces it now gets the recent lists. This is from reading.

The changed timing also exposed an older fault: a link that broke before its first routes were computed stayed in the list for 3 s.

## The start of a large swarm

The routes of 1,000 drones grew by only 90 drones a second, because each hop of a list waited for the interval of updates and then for the hold. `routing-study -mesh 0` with 400 drones, seed 41:

| Option | Ready |
|---|---|
| Before | 12.5 s |
| The lists of unreachable drones take only the flood links | 14.2 s |
| **The same, and an urgent update ends the hold** | **6.4 s** |

1,000 drones are still ready only after 16.5 s, against 22 s before and 4.9 s for 150. In the next 12 s each sends 4.7 KB/s of control traffic, against 2.6 KB/s at 150, and the channel is 39% busy, against 14%.
The swarm makes only 15 new lists a second then, so the excess is probably the rest of the start's lists. That was not traced, and `large.yaml`'s load has not run on Wi-Fi.

### The start's lists, traced

`routing-study -mesh 0 -seed 41 -duration 4s` with 1,000 drones on 31 km, and a temporary count of bytes. The lists took 13 to 14 MB/s for five seconds, whereas one copy of each at every drone is about 22 MB in all.
Every link that was added during the start got all recent lists, and all drones renewed their lists 3 s after the start, at once.

| | Ready | Lists in the next 4 s | Mesh busy then |
|---|---|---|---|
| Before | 13.6 s | 4.5 MB/s | 52% |
| A new link to a reachable drone carries no floods while the routes grow; the interval of the lists follows the present size, with a random factor | 10.2 s | 1.2 MB/s | 34% |

150 drones are ready after 5.1 s either way. **The target of 5 s for 1,000 is missed.** The routes grow by about 190 drones a second, on a channel that is 60 to 67% busy.

With 16,700 handhelds, the directory's start follows: the mesh is 74% busy 2 s after the last drone is ready, and 51% after 7 s. Registrations cross about 25 hops, and take 1.3 MB/s in their first repetitions.

**1,000 drones do not carry the load.** These runs are `large.yaml` on `three_radio` with the images of `wifi.yaml`, and two thirds of its rates: 1,333 jobs and 22,000 messages a second for 6 s. 150 drones carry that much for each drone.

| The load begins | Seed | Mesh busy | Jobs on time | Messages delivered after a drain of 4 or 5 s |
|---|---|---|---|---|
| When the drones are ready | 8101 | 85% after 1 s, then 95% | 36% | 30% |
| 8 s later | 8102 | 86% after 1 s, then 93% | 43% | 34% |

In the first run, most recipients were still unknown, and lookups took up to 32,000 hops a second. In the second, the channel was 51% busy before the load began. Nearly all maydays still arrived within 0.4 s.
A probable further cause is the area's edge: among 150 drones on 12 km, most of the 6 km in which a frame is sensed is empty, and among 1,000 it is not. `large.yaml`'s own load, with inputs of 400 KB that do not compress, was not run.
[A later study](large-wifi-swarm.md) found the causes.

## Frames that were not saved

| Option | Result on `wifi-europe.yaml --seed 9603 --job-rate 15 --message-rate 250 --duration 30s` |
|---|---|
| **A handheld's beacon leaves with any batch in the second half of its interval** | Its control frames fall from 415 to 203 a second, and the frames for each message from 35.5 to 34.6 |
| 15 instead of 50 link lists a second on a loaded 20 MHz mesh, in the same run | The bytes of the updates fall by 15%, and the airtime of control frames does not fall. Dropped |

Six frames for each message are out of reach at such a rate: the 750 beacons of the drones alone are three. A mayday costs about 750 broadcasts, 2,500 receipts and their acknowledgements.
Receipts that wait for the handheld's next beacon would save most of those, but the offer after 1 s, which repairs a missed wave, would have to wait too.
