# Where the access channels' airtime goes

**Problem.** `wifi.yaml` needs over 99% of 300 jobs a second to finish. At 52a536b7 it had 91%, and even with free second copies the access links alone had finished only 80 to 95%.

## The three measurements

None of these tools is in the repository. Runs with one seed differ by about half a point of jobs on time, so smaller differences are noise.

| Name | What it is | Cost |
|---|---|---|
| Whole | `swarmnet simulate scenarios/wifi.yaml`, 12 s unless stated. A trace gave each job's stages, and each uploaded frame's fate and strongest interferer | 190 processor seconds |
| Free mesh | The same, but a unicast between drones disturbs no third drone. Only the access channels then limit | 225 s |
| Benchmark | The Wi-Fi model with 500 lines of nodes: fixed cells, grants, uploads of 95 KB, and 5,000 messages a second each way. The figure is the share of uploads later than 700 ms | 7 s |

The benchmark had the whole run's airtime (18 against 16 frames of uploads at once) and its transmissions for each packet (1.7).

## Why jobs were late

Of 3,591 jobs at 52a536b7 with seed 9401, 586 were refused or took over 1 s. Their longest stage was:

| Stage | Jobs |
|---|---|
| The wait for a grant | 402 |
| The upload | 102 |
| The second copy | 78 |
| The processor's queue | 4 |

Uploads lost 40% of their airtime. The strongest interferer of the lost packets was:

| Interferer | Share of the airtime |
|---|---|
| **Another drone on the channel**: an acknowledgement, a CTS or a message | 29% |
| Another cell's upload | 3% |
| Another cell's small frames | 3% |
| The cell's own small frames and second upload | 2% |

A drone 2.7 km away arrives 7 dB above the noise, and its 44 µs destroy a packet of 500 µs. Goodput was 7 Mbit/s at 14 dB of SNR, 13 at 19 dB and 25 at 25 dB, half of what those signals bear.

## Schedules gain little

My first guess was that uploads collide with each other, and need coordinated grants. The benchmark refutes it.

| Option | Late uploads | Against |
|---|---|---|
| An oracle that allows one upload within 3.3 km; the same, oldest first | 8.3%; 17.3% | 7.9% with one upload for each drone |
| No backoff at all | 2.4% | 2.4% |
| All small frames in a common 50 ms of each 250 ms | 1.0% | 0.8% with the same hold at random phases |
| Uplink in 60 ms and downlink in 40 ms of each 200 ms; 5 seeds | 0.7% | 1.0% |
| No messages | 0.1% | 5.8% |

So no clock is used. The backoff remains for cells that share a channel closely: in a crowd of 400, a gentler one lost up to 6 points.

## What was built

| Change | Measurement | Before | After |
|---|---|---|---|
| A rate mask from the SNR, with margins of 6 and 12 dB | Benchmark | 5.8% | 3.2% |
| The lower margin is 9 dB | Benchmark, 400 jobs/s | 2.2% | 1.7% |
| The weakest handheld gets 6 dB instead of 8 | The same | 2.2% | 1.1% |
| The mask and that power | Free mesh: upload airtime; on time | 18.6; 98.6% | 15.7; 99.0% |
| A drone that sends much is louder; the lost end of an upload is repeated after 60 ms | Free mesh: message p99; upload p99 | 6.7 s; 1,074 ms | 1.2 s; 992 ms |
| A hold of 300 ms, since made to follow the drone's busy share | Free mesh | 99.0% | 99.6% |
| **Pairs of drones share a channel, so the standby overhears** | Whole, 1,000 messages/s, 15 s: on time; copies' airtime | 95.1%; 4.3 | 99.9%; 3.0 |
| One upload at a time; and the faster ones first | Benchmark, 5 seeds | 1.5% | 1.2%; 1.0% |
| Handhelds report their power | `wifi-europe`, 100 messages/s, 20 s: on time; drones lost | 94.0%; 95 | 99.2%; 3 |
| Longer timeouts on a saturated channel | A surge as in `wifi-overload`: failed joins. The runs last 45 and 32 s | 8,382 | 2,197 |
| A hold of up to 1.8 s there | Crowd of 400, seeds 1 and 2: on time | 95.0, 94.8% | 96.3, 96.5% |
| Uploads do not count toward the messages' load | The crowd: messages delivered | 82, 79% | 100, 97% |

The crowd is `wifi-small.yaml` with 400 of 740 handhelds in one building, 60 jobs and 870 messages a second, and a crash of the drone above it.
[The grants' entry](upload-grants.md#an-interval-instead-of-a-backoff) has the new throttle. Linux refuses contention windows on 802.11s. With the default ones on access, the free mesh had 99.74% on time and a p99 of 984 ms, against 99.89% and 911 ms (seed 9403).

The earlier [rate mask](access-power.md#what-did-not-help) failed because it had only a lower bound, and the driver still chose rates that half of the packets missed.

## What failed

| Option | Result |
|---|---|
| Regions of 4 km² on one channel, with an oracle's grants | 25% late with 7 channels and 16% with 11, against 0.8%. Without messages 0.2% |
| Three drones on a channel | Whole, 2,500 messages/s: 92.6% against 96.7% |
| Pairs with a row shift of 3 or 7 instead of 5 | 5.2% and 3.6 to 5.0%, against 0.6% |
| Drones advertise the wait for a grant, and handhelds leave a long one | 95.8% against 93.8% at 250 jobs/s, but 88% against 91% at 300, and 1 to 2 points less in the crowd, with a third more handovers |
| Cells balanced by expected airtime instead of by count | 1.4 to 2.5% against 1.5% |
| No RTS; RTS for all frames | 19.7%; 5.8%, against 5.8% |
| Half-size packets on weak links; a narrower window for them | 1.5%; 2.3%, against 1.5% |
| The weakest handheld gets 4 dB | 2.4% against 1.1% |
| No isolation term; the whole term | The free mesh has 99.0% against 97.3%, but `wifi-two-radio` with 500 messages/s 96.1% against 98.6%. Half of it stays; at 240 jobs/s that has 98.9% against 98.1% |

A handheld whose upload crawls could change its drone. That was not built: the nearest drone of most such handhelds was their own, 0.8 to 1.2 km away.
Neither was a smaller upload, since [its floor](quantized-upload.md#the-coder) is 4% below the present size.

## Faults that the lower power revealed

- A drone assumed that the handheld's power equals its own. Under Europe's limit of the radiated power it is 3 dB more, so the weakest handheld got 3 dB.
- A handheld counted the reduced power of other drones as path loss, and so underrated every drone but its own.
- At 16 dB below the limit, the drone above the command post sent at the slowest rate, and its queue delayed its beacons by 7 s. The reduction now ends at 12 dB.
- An idle handheld is measured every 6 s. A drone at 40 m/s lost one that way, so it now adds the loss of its own flight.

## What stands in the way

| Limit | Measurement |
|---|---|
| The second copies | At 240 jobs and 4,000 messages a second (771f1c54, seed 9403, 30 s), 80 of 7,014 jobs were refused. Only 4 had a slow upload; the others waited for a copy, or for the throttle |
| The access channels, just above 300 jobs/s | With the free mesh and the whole load, 771f1c54 had 99.8% on time and a p99 of 948 ms (seed 9403, 20 s). Earlier builds had 98.3 to 99.4% with seed 9401, whose drones leave a gap. The benchmark finishes about 560 of 900 jobs a second within 700 ms |
| Inputs of 400 KB | `wifi-incompressible.yaml` had 90.8% on time (771f1c54, seed 9403, 20 s). Of 176 refusals, 23 were slow uploads; the others waited for a grant or a copy |
| The access channels' roofline | `go run ./tools/capacity-bound -upload-kb 95 scenarios/wifi.yaml` gives 2,158 jobs/s on access without overhearing. It sets each frame's power and needs no acknowledgement, backoff or retry |

The p99 is set by the few cells whose handhelds are all a kilometer from their drone. Those upload at 3 to 7 Mbit/s, so 600 jobs a second are out of reach with this design.

**The second copy could mostly be avoided, but not under P1.** The scan ends about 170 ms after the upload, when the copy does. If a result could reach the handheld without an earlier acknowledgement,
only the jobs that are unfinished after some 400 ms would need a copy. In the free mesh, over 90% of the jobs ended within 400 ms of their upload. That is an estimate, and nothing was built.
