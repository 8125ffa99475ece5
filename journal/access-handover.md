# One drone for each handheld, and handover

## The problem

With the drones on 11 channels, a handheld hears only one in 11, and a look at another channel makes it deaf for 250 ms. It must choose from what its drone tells it.

The figures are from a throwaway test that sampled every handheld's link and distance every 50 ms, on `wifi.yaml` or `wifi-small.yaml` without load, seed 1.

## Finding a drone near by

| Step | Distance after 12 s on `wifi.yaml`, median / 90% / 99% | Failed joins | Without a link at 12 s |
|---|---|---|---|
| The nearest drone | 415 / 750 / 930 m | | |
| Join the best drone of one random channel; it lists the drones to which it has links | 730 / 2,240 / 2,630 m | 3,380 | 1.9% |
| Drones gossip their nearest cells; the first scan goes on until a drone is strong | 455 / 985 / 2,090 m | 1,820 | 1.9% |
| The scan goes on from its own channel; a known address gets a unicast | 440 / 905 / 1,720 m | 230 | 0.3% |

A drone's few mesh neighbors were often no nearer than it was, so the hysteresis kept handhelds at 2 km for a minute. In the second step every handheld continued its scan on channel 1, which suits a small swarm.
Its 14 drones then got hundreds of solicitations from hidden senders.

The table of neighbors is sealed, so a handheld needs one handshake before it can read one. A table in the clear would save that handshake at the start, and would give away the drones' positions and let anybody steer the handhelds.

All 2,500 handhelds are ready after 8 s. Afterwards a handheld hands over about every 80 to 100 s, and has no link for 0.2 to 0.35% of the time.

## The score

From the [access benchmark](access-channels.md#the-benchmark), each row on top of the one before:

| Score | Uploads within 1 s |
|---|---|
| Each decibel above 17 dB counts half | 85.9% |
| Each counts fully up to 26 dB | 91.4% |
| Each below 14 dB counts twice, instead of below 8 dB | 91.7%; message p99 from 2.6 to 1.3 s |
| 20 handhelds cost 3 dB instead of 30, and load moves handhelds four times as fast | 93.4% |

The first row was a wrong guess: that the fixed cost of a frame makes a strong signal worth little. A strong signal is also the margin against other cells.

At half the peak load on `wifi.yaml`, seed 3, about 12 handhelds still stayed with a drone beyond 1,700 m, some at 3 km. At the limit of the range only beacons with a favorable fade arrive, so that drone
seemed up to 5 dB better than predicted. Trusting such a gain for only 1.5 dB, and counting each decibel below 11 dB three times, left about 3. Jobs on time rose from 98.05% to 99.22%, and from 99.75% to 99.84%
with seed 2 (`simulate wifi.yaml --duration 8s --job-rate 150 --message-rate 2500`; the two builds also differ by a few commits elsewhere).

With the load counted by its square, one drone kept 132 of a crowd of 300, more than its radio's 128 peers, so a fourth power beyond 45 was added. When the drone above the crowd of `wifi-faults.yaml` failed, its 126 handhelds chose
the same successor, which then had 169. A random addition of 1 dB for every 10 handhelds of the failed drone reduced that to 126. They have a link again 1.1 s after the failure.

Under load that was not enough. The successor still reached 129 and dropped 1,085 packets for its peer table, and the crowd kept trying the failed drone, which stayed in its tables for 20 s: 2.5% of all handhelds had
no link 6 s after the failure. Each handheld beyond 50 now costs 0.2 dB instead of the fourth power, and a planned handover needs a drone that is still advertised. The largest cell then has 115, and that share is 0.4% after 7 s.

The link predictor of `net/predict` is not used. It estimates when a link will break, and on these radios a link is far too slow long before that.

## Datagrams during a handover

`simulate wifi-small.yaml --duration 30s --job-rate 5 --message-rate 100`, without maydays, before the new mesh and directory:

| | Message p99, seed 1; seed 2 | Absences declared a second |
|---|---|---|
| Dropped | 4,577; 5,722 ms | About 8 |
| Parked, and the new anchor tells the old one | 502; 4,500 ms | Not among the 30 largest counters |

Seed 2 had another cause, with 350 detours a second in the mesh. Parking at the new anchor would save one mesh round trip, but needs the handheld to arrive where it said it would, and does nothing after a break.

## Without GPS

An optimistic guess from the distance between the drones made handhelds try neighbor after neighbor, and left them without a link for 4 to 7% of the time. A fixed guess of 16 dB, and one try every 8 s, leaves 1.1 to 1.8%.
The drone is 780 m away at the median instead of 480 m.

## A drone that is alive and useless

With one link, a handheld depends on its drone's disk and mesh. It now leaves one that drains, has a full or failing disk, or is cut off. It cannot learn of other drones from one that is cut off, so it scans one channel every 8 s.

## Size

The signal threshold and the handhelds' broadcast beacons are gone on these radios. There is one new datagram type, the notice before a handover, and the solicitation has gained a broadcast form.
Package `access` has about 1,100 lines and 30 duration constants, and its connection to `link` and `route` about 410 lines.

## Rules that the manual leaves to the code

- After a start, the first scan ends at a drone with 16 dB, less 2.5 dB for each further channel. A handheld is ready once it knows no much stronger drone, or after 8 s.
- A drone that is no longer advertised causes no handover, since it may have failed. Without positions, a measured signal is remembered for 20 s.
- After a restart a handheld names no previous anchor, so the new one takes it from its directory. Bulk data is not parked, because a transfer repairs its own losses. `Network.IsHandingOver` tells the protocols that a missing link is no lack of coverage.
- A drone's target SNR rises by 0.6 dB for each percent beyond 6 of the time in which it sends. A solicitation raises its power for 0.7 s, and a beacon on a channel with radar detection for 16 ms.
