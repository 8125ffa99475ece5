# The 20 MHz mesh, and the holds of long paths

**Problem.** Once [the idle traffic](idle-traffic.md) was small, `wifi-europe.yaml` still collapsed at 250 messages a second. The drones in the middle sensed a carrier for 45% of the time, sent for 1 to 3%, and had up to 58 KB in flight on a link.
Reservations, which the survey omits, took most of the rest. Each failure doubled a window of 511 slots, so a frame waited about 150 ms.

The figures are single runs of `routing-study -mesh RATE -duration 15s -set radio.wifi.profile=europe wifi-mesh.yaml`. Near the limit, differences under 1 s mean little.

## Settings, at 1,200 datagrams a second on seed 41

| Change | p99 (ms) | Frames on the air | Wait in the radio (ms) |
|---|---|---|---|
| Before | 7,360 | 1.32 | 129 |
| Before, without blockages | 4,460 | 1.20 | 91 |
| The window stays at 511 | 6,378 | 1.52 | 49 |
| That, and stalls reroute every class | 5,292 | 1.58 | 52 |
| That window, and links of 2.5 dB more signal | 4,938 | 1.51 | 41 |
| That window, and the longest hold from 25% busy | 4,966 | 1.26 | 34 |
| That window, and only MCS 1 and 2 | 4,778 | 1.35 | 33 |
| About all of these, probes by broadcast, and a window of 255 | 3,650 | 1.26 | 15 |
| The same with a hold of 200 ms instead of 400 | 5,634 | 1.89 | 29 |
| The same with a hold of 700 ms, shortened in proportion to the path | 2,704 | 1.35 | 16 |

Worse were 3 dB less power (8% lost), longer links (9,880 ms), only MCS 2 and 3 (9,590 ms), no RTS (9% lost at 1,600 a second), and earlier probes (no gain).

## In the scenario

`swarmnet simulate wifi-europe.yaml --seed 9403 --duration 24s --job-rate 15 --message-rate 250`:

| Step | Message p50, p99 (ms) | Announcements, probes and custody on the mesh (KB/s) |
|---|---|---|
| Before | 640, 8,968 | 550 to 620 |
| The settings | 591, 5,375 | 260 to 440 |
| Stalls reroute every class, since they are now true | 623, 4,665 | 200 to 400 |
| **A long path gets a share of each hold** | **509, 3,154** | 95 to 135 |

The deliveries take 500 KB/s. A message that needs over 3 s causes copies and announcements, so the shorter holds did not even add airtime here.
On `three_radio`, at 12,000 datagrams a second, a similar rule took the p99 from 1,540 to 1,396 ms for 8% more frames. **Past the limit it is harmful:** on seed 42 at 1,300 a second, the p99 rose from 5.5 s to between 6.1 and 8.6 s.

## At the whole load

With the flow control of messages, seed 9405 carried 30 jobs and 500 messages a second for 20 s: 99.3% of the jobs on time, and a message p99 of 3.5 s. **Seed 9406 does not.** Its channel collapsed,
because the fixed windows keep the radios' queues short, and the flow control took 57% of busy time for healthy. The link therefore reports a higher share on 20 MHz.

| Seed 9406, factor on the busy share | Frames on the air | Jobs on time | Messages delivered within the drain |
|---|---|---|---|
| 1 (40 s of load; the others have 26 s) | 4.3 | 89% | 49% |
| **1.25** | 2.5 | 96% | 64% |
| 1.25, with a window of 511 and wider ones for copies | 2.4 | 94% | 75% |
| 1.5 | 2.1 | 99% | 55% |
| 1.5, with windows that double | 2.0 | 96% | 55% |

At 1.5 the copies alone keep the signal high, and the messages get a third of what they need. At 20 jobs and 333 messages a second for 30 s, that seed has 99.7% on time, a message p99 of 3.2 s and an urgent p99 of 1.6 s.

## Wrong guess: that turns would remove the hidden senders

Each drone released its batches only at its phase of a cycle of 200 or 300 ms, by its place on a Hilbert curve in a tile of 6 or 8 km. With RTS, 43 to 45% of the packets were still retried, against 46%, and the p99 was 5.5 to 7.7 s against 5.5 s.
Without RTS it collapsed. The likely cause is that the longer links have only 9 to 12 dB over the noise, so the senders of the other tiles suffice to break them. The code was not kept.

## Carrying the whole load

500 messages a second need about 8 Mbit/s over all hops, the control traffic 2, and the second copies of 30 jobs 13 or more. The mesh cannot carry that, but the three access channels were only 23% busy. These are 15 s of `wifi-europe.yaml` on seed 9601, one run each, with [the deferral](congestion-deferral.md). Airtime is that of the mesh's data frames after 5 s.

| Change | Airtime | Jobs on time | Delivered of 7,460 after 3 to 4 s more | Message p99 |
|---|---|---|---|---|
| 59d20f02, for 25 s | 4.0 | 92% | 38% | |
| Copies on the mesh count its busy share 2.5 times | 3.0 | 91% | 6,054 | |
| And only MCS 1 to 3, and a wider window for bulk | 2.5 | 90% | 6,430 | |
| And access paths up to 1.5 km instead of 1.2 | 1.7 | 95% | 7,358 | |
| The same with regions 8 km apart instead of 5 (not kept) | 1.6 | 96% | 7,212 | |
| Paths up to 1.9 km, a factor of 1.5, and RTS from 1,000 bytes | 1.7 | 98.6% | 7,318 | |
| And MCS 0 to 3 on the drones' access radios | 1.4 | 99.8% | 7,450 | 5.0 s |
| Paths up to 2.3 km, and windows that double from 36% busy | 1.4 | 99.2% | 7,460 | 2.3 s |
| The last without the factor and the mesh's rate mask | 1.8 | 95.5% | 7,458 | 3.9 s |

With all rates allowed, 54% of the small frames between drones failed on access paths of 0.8 to 1.2 km. A hold of 250 ms instead of 400 added frames, and the windows closed.
The flow control's factor on the busy share is now 1.5. It falls to 1 in a small swarm, which has no hidden senders and was kept congested by other networks' traffic.

## Jobs in an overload

Offered 300 jobs a second, the drones granted 100, and half of those timed out. The throttle's correction stayed near 3, because a drone measures too few jobs. The busy share is no better: it is 35% at the whole load and 55% in a collapse, and lower at the edge.
What tells the two apart is that jobs wait at most drones. A drone advertises that in one bit, and keeps to an equal share of 28 jobs a second once its neighbors' bits or the busy share say so.
With fixed intervals, all drones granted in waves 5.4 s apart, so the intervals are random.

## What stands in the way

The mesh channel delivers 9 to 10 Mbit/s, summed over all hops, and the whole load is at the limit of it and the access paths together. For 30 s at f8e38daf's settings, seed 9701 has 99.1% of its jobs on time and a message p99 of 2.3 s.
Seed 9702 has 96.0% and 4.8 s. Most of its refusals are jobs that are not on two drones after 1.6 s.

## The last 2% of the jobs

At 651c5d00, with the other changes to the directory, the flow control and the refusals, `wifi-europe.yaml` still misses its whole load. Each run lasts 30 s.

| Jobs/s; messages/s | Seed | On time | Message p99 | Urgent p99 |
|---|---|---|---|---|
| 30; 500, at a851817e | 12001 | 97.2% | 3.1 s | 0.65 s |
| 30; 500 | 12001; 12011; 12012 | 98.4; 98.7; 98.1% | 4.1; 2.2; 2.6 s | 0.50; 0.75; 0.76 s |
| 24; 400 | 12012; 12014 | 98.9; 99.6% | 2.0; 1.8 s | 0.37; 0.44 s |

A trace of seed 12001 showed where the refusals are. Most were uploads at 7 to 12 dB of SNR, which had 2.4 to 4 Mbit/s while on the air, and were on the air for about a third of the time.
Each of the three access channels has over 50 drones, which send 3,200 to 4,300 frames a second on it. Of the handhelds' RTS frames, 42% failed, and so did 23% of their bulk frames, mostly through frames of drones.
The drones' frames between each other are a part of that, and the mesh cannot take them back.

| Option | On time | Against |
|---|---|---|
| A preference of 18 dB instead of 26 for the paths on access channels; seeds 12011 and 12012 | 98.8; 95.4% | 98.7; 98.1% |
| The rates and the cost of the busy share [of ruins](ruins.md#what-was-built-1); the same seeds | 98.1; 97.0% | 98.7; 98.1% |
| Three rate masks with smaller margins; seed 12001, 20 s | 96.2; 97.1; 97.9% | 97.4% |
| No isolation term in the score; the same | 96.2%, and a message p99 of 4.8 s | 97.4%; 3.1 s |
| A bulk window of at most 31 slots below 15 dB; the same | 96.2% | 97.4% |
| Uploads below 12 dB as broadcasts; the same | 96.9% | 97.4% |

**Wrong guess: that a handheld far from its drone does not learn of a nearer one,** since the drone lists only its own 12 nearest. Of 585 reviews with a drone that was 3 dB nearer, 568 knew one about as near as an eligible candidate. The score's other terms and the postponements remain as causes.
