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

## What stands in the way

The channel delivers 9 to 10 Mbit/s, summed over all hops, in every variant that does not collapse. 500 messages a second need about 8, the control traffic 2, and the second copies of 30 jobs 13 or more, less what the access channels take.
