# Radios that share the air: two testbeds, and what they show

**Problem.** Every figure came from a radio on which neighbors never compete. Users need to know how many channels to buy.

## ns-3

| Way to attach the programs | |
|---|---|
| ns-3's TapBridge | Needs a set-user-ID helper and a thread per device, and creates its devices in ns-3's own namespace |
| **Each node passes a descriptor to one small ns-3 program, which polls them every 250 µs** | Chosen. Field mode passes TAP devices and the peer stack a socket, so both use the existing peer launcher and its traces |

Two mistakes. My first build carried 2.3 Mbit/s between nodes 600 m apart, exactly as at 1,700 m. Setting a device's address in ns-3 3.37
leaves the old one in the part that sends acknowledgements, so every frame was sent seven times and still arrived. With that fixed it carries
20.5 Mbit/s. I had also planned 6 drones and 18 handhelds. Debian's ns-3 then fell seconds behind at about 800 frames a second, so the scenario has 4 and 6.

The first release's link layer collapsed there at 1 job/s: 40% on time, with 1,981 timeout retransmissions and 120 breaks on one drone in 20 s.
Its probes overran ns-3 itself (lag 6.6 s). On 802.11 a probe costs nearly as much airtime as a full packet.

Runs after the [link layer's rewrite](measured-rates.md), on a host that was busy with other work. Job p50 and p99 in ms, or on-time Mbit/s:

| Seed, duration | Jobs/s | swarmnet | babeld and TCP | ns-3 lag p99, ms |
|---|---|---|---|---|
| 3, 15 s | 1 | 616, 2,022 | 320, 638 | 5; 6 |
| 4, 15 s | 1 | 285, 630 | 309, 618 | 15; 74 |
| 3, 15 s | 3 | 5.6 Mbit/s (87%) | 6.4 (100%) | 5; 37 |
| 5 to 7, 30 s | 1 | 88 to 100% on time, p50 426 to 520 | 100%, p50 336 to 392 | 58 to 424: invalid |
| 5 to 7, 30 s | 3 | 4.0 to 5.3 Mbit/s | 5.4 to 5.9 | over 1,000: invalid |
| 5 to 7, 30 s | 9 | 3.0 to 3.5 Mbit/s | 1.4 to 2.4 | over 1,000: invalid |
| 8, 20 s | 1 | 525, 1,462 | 300, 859 | 2; 55 |
| 8, 20 s | 3 | 5.9 Mbit/s (73%) | 5.8 (71%) | 47; 1,736 |
| 8, 20 s | 9 | 4.0 Mbit/s | | 67 |

UDP carries 14 to 17 Mbit/s, so the goals (70% of that, and half the peer's p99) are missed. In the run of seed 3 at 3 jobs/s, the four drones
backed off 63 times and declared 19 breaks for 30 jobs. My reading, not yet tested: the MAC's own retries and a neighbor's bursts look like a
standing queue, so the delay-based rate falls below the link's share, and nothing in admission knows the neighbors' airtime.

## The simulator's model

Reserving the air in arrival order would let one busy area hold up the whole map, so senders really contend: each waits for the last carrier that
it senses and tries again after a random few microseconds. Channels are assigned once, greedily, and not by the nodes. Saturating UDP in Mbit/s,
with 22 Mbit/s and `edge_rate_fraction: 0.55` derived from 802.11a's frame times and not fitted:

| Seed, offered | Model | ns-3 (lag in ms) | Difference |
|---|---|---|---|
| 1, 25.6 | 18.5 | 16.9 (63) | 9% |
| 2, 25.6 | 16.9 | 15.8 (13) | 8% |
| 5, 19.2 | 19.1 | 17.8 (1,003) | 8% |
| 6, 19.2 | 19.1 | 16.5 (69) | 15% |
| 7, 19.2 | 19.1 | 16.9 (156) | 13% |
| 8, 19.2 | 18.6 | 15.6 (4) | 20% |

Only seeds 2 and 8 have a valid lag, and seed 8 misses the goal of 15%: the model has no collisions. The scenario is one collision domain, so it checks the airtime and not the spatial reuse.

At full size ([wifi.md](../docs/wifi.md)) the swarm carries a quarter to a third of the bounds, and on one channel tripling the load halves the
goodput. Nearly all refusals are `upload_timeout`: a drone's own radio looks idle while its neighbors hold the channel, so it admits uploads that
burn airtime and time out. Admission needs the channel's measured waiting time. One broadcast upload for both copies is not built.

## After the delay-based window

[The window](delay-window.md), [admission by the channel](one-admission-rule.md) and [one upload for both copies](one-upload.md) have since been built.

**A faster ns-3.** Debian's build has logging and assertions, and lagged by up to 14 s on runs of 100 s. A release build of the same source with
link-time optimization lagged by under 20 ms in every final run of swarmnet, and in most of TCP's. It aborted once, with "Invalid WifiPhy state RX".

| Change | Measured | Verdict |
|---|---|---|
| A 10 ms target and a faster probe | ns-3, 1 job/s, seeds 201 and 202: the median fell from 329 and 316 ms to 316 and 307 (TCP: 315 and 300) | The target is kept |
| That target, a quarter more pace below it, and no gaps in uploads | 308 and 291 | The pace is kept |
| No gaps in uploads | Simulator: the median fell by 110 ms, but message p99 in the surge rose from 0.6 to 1.7 s | The gaps stay |
| Late answers get 35 ms more, half the probes, and no second copies | A quarter of the probes and a third of the duplicates; 1 to 2 points more on time with 802.11a frames | Kept |
| Rarer acknowledgements of bulk | Nothing | Dropped |
| The verdict on a break after 100 to 300 ms, 300 ms or 700 ms | Message p99 310, 420 or 740 ms, with the same jobs on time | The first is kept |

Before these changes, at 4 jobs/s and 100 messages/s on 24 drones, acknowledgements took 13% of the airtime with 802.11a's frame costs, beacons with their routes 4%, and probes 3%.
With ideal frames they took 3, 1.5 and 0.6%. I had expected this overhead to explain the distance to the bounds, but removing a quarter of it hardly showed.

**A collapse at full size.** With one 802.11a mesh channel and 166 messages/s, 237 messages were undelivered a minute after the load. Around the command post,
announcements and custody's probes kept the channel full, and each frame carried one small datagram. The window counts bytes, so it never closed.
Holding small messages while two segments are unacknowledged, as in Nagle's algorithm, took the retransmissions from 2,570,000 to 87,000, and all messages
arrived within 2 s of the load's end. That load is still too high: message p99 is 19 s. At 266 messages/s everything arrives too, but urgent messages take up to 16 s.

## The sizing table at f40269e

Seeds 15201 to 15203; each cell has the worst seed's share of jobs on time. The earlier table had other seeds.

| Ideal radios | 1 channel, 10 jobs/s | 3 channels, 35 | 12 channels, 150 | Compressed: 20 | 70 | 300 |
|---|---|---|---|---|---|---|
| 7d10bdd | 93.2% | 97.0% | 89.6% | 98.0% | 98.9% | 97.1% |
| f40269e | 94.2% | 98.2% | 97.8% | 99.07% | 99.7% | 99.6% |

The target of 99% is met with compression, and missed without it. Nearly all misses are refusals, most of them `upload_timeout`: 2 of about 80,000 admitted jobs in the 60 runs failed.
With one mesh and one access channel, compressed jobs at 10/s rose from 90.8 to 100%, and their message p99 fell from 19 s to 0.4 s.

| `shared-air.yaml`, seed | Before the surge | Jobs/s in it | From 3 s after it | Failed | Message p99 |
|---|---|---|---|---|---|
| 15301 | 98.9% | 15.9 | 97.2% | 0 | 404 ms |
| 15302 | 99.4% | 14.6 | 93.9% | 1 | 4,963 ms |
| 15303 | 97.9% | 15.2 | 96.2% | 0 | 433 ms |

Seed 15302 refused two jobs for lack of coverage, and its slow messages precede the surge. I did not trace them.
