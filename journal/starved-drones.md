# The drones in the middle, and routes that follow the load

**Problem.** At 250 jobs and 4,167 messages a second, `wifi.yaml` finishes its jobs, but the messages' p99 exceeds 10 s. [The suspect](long-copies.md#what-stands-in-the-way) was that paths converge on a few long links.

**Decision.** Routes still ignore the load, and the windows still ignore a drone's backlog. Every variant moved the wait or added airtime, and none delivered more under flow control. **The target is missed.**
The best variant is the commit "Favor the backlogged drones of a crowded mesh", which the next one removes.

## Where the messages wait

A scratch build counted each unicast by link. The run is `wifi.yaml` at that load, seed 12001, seconds 8 to 22, with [failure reports](failure-reports.md).

| Mesh radio, batches | Attempts a second | KB/s | Share of the time on the air | Mean wait in the radio |
|---|---|---|---|---|
| All 150 drones | 11 each | 24 each | 0.5% each | 0.29 s |
| The twelve worst links, all within about 3 km of the centre | 2 to 6 each | 11 to 58 | 0.2 to 1.1% | 0.6 to 3.2 s |

These links are 0.8 to 1.5 km long, and hardly use 20 MHz. They carry little. **Their drones are starved, and not overloaded:** they sense nearly all senders, so an attempt takes about 0.1 s, and a third of their RTS frames get no answer.

## What was tried

These are runs of `routing-study -mesh 13500 -copies 400 -duration 20s` on `wifi-mesh.yaml`, which has no flow control. Airtime is the mean number of frames on the mesh channel. Equal code varies by 0.05 and by a third of the p99.

| Seeds 12001; 12002, with a probe every 150 ms | p99, s | Airtime |
|---|---|---|
| Unchanged | 8.8; 3.2 | 1.67; 1.48 |
| A cost of 1 + 1.5 (length / 950 m)², which fits the measured airtime of a byte | 11.3; 12.6 | 1.77; 1.73 |
| The third power; the same with fewer links | 9.5; 5.0. 10.5; 3.8 | 1.69; 1.52. 1.74; 1.57 |
| A drone adds a price of up to 4 hops to its links, which integrates its batches' round trip | 8.0; 5.2 | 1.75; 1.62 |
| Its links move to the third radio by that round trip | 6.0; 3.9 | 1.69; 1.54 |
| Twice the window for all, and narrower by that round trip | 6.4; 6.1 | 1.53; 1.37 |
| No doubling of the window after a failure | 10.7; 6.1 | 2.05; 1.66 |

| Seeds 12001; 12002, with a probe every 350 ms | p99, s | Airtime |
|---|---|---|
| Unchanged | 5.8; 2.7 | 1.60; 1.39 |
| The window doubles up to 4,095 slots | 7.0; 6.6 | 1.44; 1.42 |
| RTS from 1,000 bytes | 8.3; 5.3 | 1.56; 1.46 |
| Beacons every 2 s | 4.8; 2.6 | 1.53; 1.40 |
| Acknowledgements after up to 1.5 s | 6.1; 2.9 | 1.54; 1.41 |
| A replacement must be 1.8 times cheaper to end a link | 6.5; 2.7 | 1.58; 1.42 |
| The last three, and longer holds | 4.5; 2.8 | 1.49; 1.37 |

| Seeds 12001; 12003, by the drone's unacknowledged bytes of batches | p99, s | Airtime |
|---|---|---|
| Unchanged | 8.8; 2.8 | 1.62; 1.46 |
| A price from 30 KB | 6.1; 2.3 | 1.67; 1.43 |
| Links move to the third radio from 25 KB | 9.8; 2.3 | 1.64; 1.36 |
| **The window halves from 30 KB, up to three times** | **3.6; 2.4** | 1.64; 1.52 |
| That and the price | 3.6; 2.2 | 1.68; 1.46 |
| The window halves from 20 KB, up to four times | 5.1; 2.2 | 1.72; 1.49 |

## In the product

The *candidate* halves that window at most twice, sends beacons every 2 s, and ends a batch after 20 holds instead of 10. Each row is one run of `wifi.yaml` at 250 jobs a second, with a drain of 4 to 8 s.

| Run | Version | Messages delivered | Wait in the mesh radio, ms | Jobs on time |
|---|---|---|---|---|
| Seed 12001, 22 s, the earlier flow control | Unchanged | 95.5% | 212 | 99.91% |
| | The candidate | 96.2% | 117 | 99.82% |
| | Flow control tolerates 0.3 s more wait and 8 points more busy share | 98.9% | 295 | 99.82% |
| | Both, and acknowledgements after up to 1.1 s | 100%, with a p99 of 4.6 s | 119 | 99.98% |
| | The same with the price | 99.97%; 5.0 s | 141 | 99.95% |
| | Both, with shorter holds on long paths and longer ones on short paths | 99.0%; 15 s | 228 | 99.58% |
| Seed 12004, 24 s, the earlier flow control | Unchanged; the candidate | 92.1; 90.8% | 210; 130 | 99.98; 99.86% |
| Seed 12001, 30 s, the flow control of 06a05d14 | Unchanged; the candidate | 98.6; 99.2% | 155; 127 | 99.88; 99.69% |
| | The candidate, and 8 points more busy share | 98.0% | 167 | 99.64% |

On `wifi-two-radio.yaml` at its whole load (seed 12001, 22 s), a window by the backlog, MCS 0 and twice the window for bulk together delivered 76% of the messages instead of 67%. One mayday then took 2.7 s, and I did not separate the three.

**Wrong guesses.** That airtime for each byte is the right cost: it grows about linearly with the length, but long links are the ones that concurrent frames destroy, and their retries raise everybody's airtime.
That a starved drone could take more frames for free: its narrower window starts them during frames whose preambles it has missed. A window by the busy share, which most drones of the middle exceed, collapsed the channel (airtime 2.4; 2.0 at 12,500 datagrams a second).

## What stands in the way

Beyond about 1.5 frames at once, the mesh channel's further airtime is retries: from 1.45 to 1.64, it sent 8% more packets of messages, with 27% more retries, and delivered no more messages. This load needs about that much.
Without blockages, the study's 13,500 datagrams a second take 1.26 and have a p99 of 1.9 s, so the margin that is missing is about what [blockages cost](failure-reports.md#wrong-guesses).

**The most promising lead** is the only run that delivered everything. It and the next best had the later acknowledgements, which no other run of the product had. They are affordable only where the radio reports failures.
