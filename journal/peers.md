# Peers: tuning the stack that swarmnet is compared with

## Problem

A comparison is worth only as much as the effort spent on the other side. The first working TCP setup finished 71% of its
jobs on time, and publishing that would have made swarmnet look better than it is. The tuned one finishes 99%, and swarmnet
then missed two of its three 2× goals against it.

Tuning used seed 1 of `bench/peers.yaml`, 20 s, 946 jobs, one run per variant. The published figures use other seeds.

## How handhelds attach

| Option | Result |
|---|---|
| Wi-Fi association, with a Babel host route per handheld so that TCP survives handovers (commit 1767fc3) | Drones held about 60% of their 441 routes, and the NATS cluster never formed |
| Handhelds talk directly to any drone in range and reconnect at a handover; Babel has 24 routes | All routes present. **Chosen** |

The host was overloaded during the first experiment (lag 51 ms), and all namespaces share the kernel's routing lock, so part of
that failure may be the testbed's. The second design needs less from Babel in any case.

## TCP jobs, without messages

Each block varies one setting against its first row.

| Variant | On time | p50 ms | p90 ms |
|---|---|---|---|
| **First version**: BBR, copy to the strongest neighbor, copy timeout 0.6 s, resubmit after 1.5 s | 71.0% | 1,297 | ∞ |
| Minimum retransmission timeout 200 ms, not 20 | 65.5% | 1,803 | ∞ |
| Resubmit after 3 s | 80.2% | 838 | ∞ |
| Copy timeout 2 s | 92.9% | 664 | 2,340 |
| **Second**: timeouts 1.5 and 2 s, pacing at 17 Mbit/s, copies spread over 3 neighbors | 97.9% | 614 | 1,579 |
| No pacing limit | 92.6% | 643 | 2,631 |
| Copies to one neighbor | 70.6% | 1,097 | ∞ |
| The neighbor never runs the job | 87.7% | 652 | ∞ |
| Reno | 81.1% | 1,227 | ∞ |
| Initial window 100, not 32 | 95.6% | 616 | 1,879 |
| Hello 400 ms | 97.7% | 601 | 1,512 |
| Roaming hysteresis 2 dB, not 5 | 97.2% | 594 | 1,409 |
| **Third**: link-local copies, connections renewed after 7 s, hysteresis 3 dB | 99.3% | 465 | 690 |
| Copies over Babel's routes | 98.5% | 484 | 933 |
| Connections never renewed | 99.3% | 575 | 797 |
| Timeouts 0.8 and 1.5 s (**chosen**; p99 1,903 against 2,006 ms) | 99.3% | 461 | 700 |

CUBIC was not tested: the kernel refused it as a namespace's default. swarmnet also finishes 99.3% on this seed.

**Wrong guess.** I expected packet loss to be TCP's problem. BBR copes with it. The larger costs were retries that fed
congestion, one saturated link per busy drone, and a 200 ms step: even at 5 jobs/s, uploads took either about 200 or about 380 ms with
few retransmissions. That matches BBR's RTT probe, which is due on a connection older than 10 s, and renewing idle connections removed it.

## Messages, with TCP jobs

| Variant | p50 ms | p99 ms | Delivered, of 16,585 |
|---|---|---|---|
| Hello 100 ms, smoothing half-life 4 s, push consumers (29 were created late) | 56 | 3,537 | 16,584 |
| No smoothing (**chosen**) | 53 | 2,301 | 16,585 |
| Hello 50 ms | 56 | 3,437 | 16,585 |
| Smoothing 1 s, republish instead of consumers | 43 | 3,565 | 16,570 |
| Hello 400 ms, republish | 43 | 7,236 | 16,548 |

Republishing gains 10 ms at the median but has no redelivery; it stays behind `--delivery`. Hiding neighbors with less than 1 dB of
margin from Babel was worse (87.8% of messages within 3 s, against 93.5%, with the first TCP version and some late consumers) and was removed. My reading
of the tail, not isolated by an experiment: each pair of servers shares one TCP connection, so a stale route blocks
everything behind it until Babel and then TCP's backoff recover.

## JetStream work queue

One stream for all jobs was not built: its leader would send every image at least twice through a 60 Mbit/s radio, which caps it
below 10 jobs/s. With a stream per drone, each image still crosses two mesh paths, after it has fully arrived. It reached 71% on time
on seed 1 with a resubmit timeout of 2 s and republished messages, and 28 to 41% on the published seeds with the shared defaults. It had far less tuning than
TCP, and 1.5 s may be too early a resubmit for it. At 10 jobs/s its median is already 635 ms, so it would not become the best peer.

## Runs that were discarded

- **Five runs at once** on one 32-core machine, to save time: lag of 110 to 470 ms for the peers, and 7 to 29 ms for swarmnet, which
  then broke P4 and P5 with 74 to 98% on time. A peer run needs about 10 cores, where I had budgeted 6. All were discarded.
- **Lag of 125 ms with one run** on a busy host (83% on time). The radio tick competed with nats-server and the clients. With
  a higher thread priority, the next run had 3 ms and 98.0%, with a message p99 of 12.8 s (seed 11, 60 s; swarmnet 99.5% and 243 ms).
- **Repeated for late setup or lag over 20 ms:** TCP seed 13 (job p99 1,198 ms, message p99 8,481 ms), TCP seed 11 at 75 jobs/s (lag 147 ms,
  22%), and all three JetStream runs at 50 jobs/s (28, 31 and 12%). The setup time is now 60 s; the published TCP runs of seeds 11 and 12 and the
  jobs-only JetStream runs had 35 s.
- swarmnet at 100 jobs/s (99.7, 100 and 99.4%; the last with a lag of 13 ms) is left out of the table, which has 110 and 120.

## The first comparison

Seeds 11 / 12 / 13, with swarmnet at commit 2d3f6e1. "Published" above refers to these runs.

| At 50 jobs/s | swarmnet | TCP jobs, JetStream messages | JetStream for both |
|---|---|---|---|
| Jobs within 3 s, % | 99.5 / 100 / 100 | 98.9 / 100 / 100 | 27.8 / 41.4 / 33.1 |
| Job p50, ms | 419 / 418 / 418 | 487 / 482 / 469 | ∞ |
| Job p99, ms | 664 / 616 / 618 | ∞ / 1,049 / 1,086 | ∞ |
| Message p50, ms | 35 / 35 / 35 | 59 / 57 / 54 | 141 / 112 / 132 |
| Message p99, ms | 125 / 106 / 102 | 3,884 / 2,038 / 2,222 | 4,478 / 2,646 / 3,841 |

The next table gives the share of jobs within 3 s, in percent. swarmnet carries the messages too; the peers carry only
jobs, which favors them. The fleet's compute limit is 125 jobs/s.

| Jobs/s | swarmnet | TCP | JetStream work queue |
|---|---|---|---|
| 10 | | | 96.5 / 100 / 100 |
| 25 | | | 85.5 / 96.9 / cluster did not form |
| 50 | 99.5 / 100 / 100 | 99.1 / 100 / 100 | |
| 75 | | 98.7 / 99.6 / 100 | |
| 90 | | not run / 84.6 / 77.6 | |
| 110 | 99.6 / 100 / 100 | | |
| 120 | 99.4 / 99.98 / 99.98 | | |

| Advantage over the best peer; the goal is 2× | Seed 11 | Seeds 12 and 13 |
|---|---|---|
| Job p99 | the peer completes less than 99% | 1.7× and 1.8×: **goal missed** |
| Highest tested rate with 99% on time | 2.4× (120 against 50) | 1.6× (120 against 75): **goal missed** |
| Message p99 | 31× | 19× and 22× |

The second comparison, at 38f553b, is among [the previous release's figures](measurements-streaming.md#the-previous-releases-figures). Its seed 86 shows that 25 drones leave holes in their coverage, which
set the p99 of every system. It did not repeat JetStream's jobs-only runs.

## The settings of the compared stack

Each drone, and each group of 50 handhelds, is a network namespace whose TUN and TAP devices lead to the emulator. One IP
packet is one radio packet, and address resolution is free. Drones send signal beacons every 100 ms. A handheld connects
directly to the drone with the best signal, and changes when another is 3 dB stronger.

| Part | Design | Settings (`bin/peers --help` lists the flags) |
|---|---|---|
| babeld 1.12.1 | Routes the drones' addresses | `type wireless`, hello 100 ms, update 1 s, no smoothing |
| TCP | | BBR; retransmission timeout 20 ms to 1 s; 1 MB buffers; initial window 32 on handhelds; client connections and copies paced at 17 Mbit/s |
| Messages, NATS 2.15.3 | A server on every drone. Each drone leads one stream, with replicas on the two drones that stay nearest; a recipient's inbox is in the stream nearest to it | 3 replicas, `sync_interval: always`; one in-memory push consumer per handheld; publishes retry after 1 s |
| TCP jobs | The drone streams the image to a neighbor while it arrives, and both sync it. The one with the shorter queue runs it | Copies go over link-local addresses to the least busy of the 3 strongest neighbors, and to another after 0.8 s; connections are opened ahead and renewed after 7 s |
| JetStream jobs | A second cluster, so that images do not block messages, with one work queue per drone. A replica's drone helps when two jobs wait | 3 replicas, `sync_interval: always` |
| Both job transports | A drone skips a job that cannot meet its deadline | A handheld submits again after 1.5 s |

`bench` postpones its load while a node is not ready, by 2.2 s on seed 13, so the peers may meet the same trace that much earlier.

## On the Wi-Fi model

The goal was five times the peers' job rate on the same air, at 25 drones. The peers got what a careful installer would give them: 11 access channels by drone ID, RTS, 80 MHz between drones, and the third radio for their copies.
A handheld reads its nearest drone from the trace, and pays only the 250 ms of a change of channel. Neither system had messages; JetStream on this air was not tried.

The settings for links that never interfere made a straw man, so they were tuned again, with 400 KB and seed 9801, for 20 s. Each row is on top of the one before.

| Settings | Jobs/s | On time |
|---|---|---|
| The defaults, with hellos each second | 10; 16; 20 | 100%; 34%; 19% |
| A job is repeated after 3 s and a copy after 1.5 s; pacing at 60 Mbit/s | 16 | 97.6% |
| A timeout of at least 200 ms, and copies to the two strongest neighbors | 16; 22 | 99.4%; 50% |
| Copies to the strongest neighbor only | 22 | 98.1% |
| Drones 3 dB below their limit instead of 6 | 26 | 66% |
| Instead of that: pacing at 200 Mbit/s; Reno and 9 dB | 26 | 57%; 62% |

CUBIC was not tried, because the host allows only Reno and BBR in a network namespace.

These are the shares on time with seeds 9801, 9802 and 9803, for 30 s. The emulator's lag was 3 to 12 ms.

| Input | System | Jobs/s | On time, % |
|---|---|---|---|
| 400 KB | TCP | 18 | 99.5, 99.2, 99.1 |
| | | 21 | 97.1, 99.0 |
| | swarmnet | 18 | 100, 99.4, 99.3 |
| | | 21 | 99.4, 99.2, 99.5 |
| | swarmnet on real processes | 21 | 99.4 |
| | swarmnet at 429d709d | 25 | 97.7, 98.1, 99.1 |
| | swarmnet, earlier | 35 | 92.2 |
| The nine files | TCP | 3 | 100, 98.9, 98.9 |
| | | 5 | 99.4, 98.6, 98.0 |
| | | 6 | 98.5, 98.8, 96.1 |
| | | 9; 12 | 99.7, 93.1, 92.0; 69.7 |
| | swarmnet | 85 | 99.96, 100, 100 |
| | swarmnet at 429d709d | 90 | 98.8, 100, 100 |
| 107 KB | TCP | 45; 60 | 99.4, 99.1, 99.2; 95.4 |

The peers got generated inputs of the nine sizes through `--set jobs.size_kb=…`, with a `compute_factor` of 2.27, or 0.27 for 107 KB, so that a mean job takes 0.2 s.
swarmnet's rows with the files are `simulate scenarios/wifi-small.yaml --duration 30s --job-rate 85 --set 'messages.phases=[]' --set 'messages.maydays=[]'`.

**The goal holds only with the coder.** For equal bytes, swarmnet carries 1.2 to 1.9 times as much. At 400 KB it refuses a job that is not on two drones after 1.6 s, while TCP has the whole 3 s, and a p99 of 2 to 2.8 s against 1.5 s.
