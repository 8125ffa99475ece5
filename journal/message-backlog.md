# Message backlog: pace by queueing delay, per node

[message-delivery.md](message-delivery.md) has since replaced this design.

**Problem.** When 50 staff handhelds return after an outage, every drone has a backlog for one site and starts at the same
moment. When the whole swarm stalls, every pair of nodes has something to retry.

## 1. A window and a backoff per destination (first version)

Each destination had a congestion window, exponential backoff, and one probe instead of retries once it fell silent. I
expected that to be enough. It is not, because the number of (node, destination) pairs grows with the backlog. On a host that
stalled its processes for more than a second, a peak run sent 1.1 million probes in 30 s and did not recover within a 60 s
drain. Rerouting and custody repair had faults of their own in that run, so the share of the probes is not known.

## 2. A token budget per node, refilled by any reply

Retries and probes take a token, so traffic without replies is bounded by a base rate. That is enough for a stalled swarm,
but in `mixed-faults.yaml` (60 s, real processes) the staff's return overflowed link queues 97,104 times, and 40 jobs were
refused in the next 7 s. A window of 2 for each of 150 × 50 pairs is still 6 MB at once, and a late reply earned a token just
as a prompt one did.

## 3. Refund a token only for a prompt reply

Anything older than 1 s needs a token too, and has a timeout of at least 600 ms. A reply refunds the token only if it took under
150 ms, or at most 30 ms more than that destination's quickest. The bucket holds 8 tokens instead of 128, and a drone's base rate is 16/s
instead of 32/s. These went in together and were not measured one by one.

Simulator, `peak.yaml` with the staff offline for the first 12 s at 13,000 messages/s, which leaves a backlog of about 35,000;
jobs start at 11 s. One seed, the same for both:

| | Any reply | Prompt reply |
|---|---|---|
| Jobs refused, of 3,989 | 11 | 0 |
| Job p99 | 755 ms | 626 ms |
| Datagrams dropped by full queues | 6,919 | 0 |
| Duplicates at recipients | 51,994 | 9,662 |
| Custody repairs, with no drone lost | 1,777 | 0 |
| Backlog delivered within 4 s of the return | 89% | 97% |
| Last of the backlog delivered after | 16 s | 8 s |

I expected to trade drain time for the jobs' sake. The drain became faster, because most of the earlier traffic was duplicates.

## 4. Never drain more slowly than messages arrive (chosen, on top of 3)

Version 3 had a trap. On a busy path no reply is prompt, so a backlog drains at the base rate, and every new message of those
streams queues behind it and becomes backlog too. A real run at 20,000 messages/s had an acknowledgement p99 of 49 s. Two changes,
measured together: a new message to a destination with a backlog earns 1.25 tokens, and a backlog message that is already
delivered skips custody.

Simulator, 37 drones, with the staff site's traffic at that load (2,800 sent and 3,300 received per second) and the staff offline
for 2 s; p99 over all messages of a 16 s run:

| Radio delay, mesh and handheld | Delivery p99, before and after | Acknowledgement p99, before and after |
|---|---|---|
| 2 and 3 ms | 2.8 s, 2.2 s | 3.9 s, 2.1 s |
| 10 and 20 ms | 5.9 s, 2.7 s | 49 s, 2.4 s |

The trap shows only with the longer delays, which is why the first simulations missed it. The price, in the run of section 3 (with
other layers' changes in between): 1 job refused instead of 0, 12,743 duplicates instead of 9,662, 525 custody repairs instead of 0,
and 2.5% of the messages delivered without ever being acknowledged. The last of the backlog arrived after 6 s instead of 8 s.

A timeout per destination, 1.5 times its latest round trip, changed nothing (23,591 duplicates against 23,669) and was removed.

## What the real runs at 20,000 messages/s were measuring

With version 4, a real run on a shared 32-core host still had a delivery p99 of 23 s, nearly all to or from the staff. Their 50
handhelds shared one process, which got a flat 0.4 cores during the load and a whole core the moment it ended: the host was
saturated (emulator lag p99 287 ms), and that process needed more than its fair share. In a profile of the first 10 s, a
quarter of its time was first-contact X25519. The launcher now spreads such a group over more processes. The one run since had
even less of the host (lag p99 328 ms, every group late), so that change is not yet confirmed on real processes.

## A last hop whose queue shrank with its share

On a path with 100 ms links, one seed in 60 delivered 396 messages in 9.4 s instead of about 5. Several drones shared the recipient's radio, so one link's measured rate fell to a quarter.
Its queue limit followed that rate, and it dropped 25 requested messages, each of which then waited 3 s for its request to expire.

| Option | Slowest of 60 seeds | Dropped datagrams |
|---|---|---|
| Before | 9.4 s | 25 |
| Requests ignore the measured feedback timeout, which was the first suspect | 9.4 s | 25 |
| A relay tries another neighbor when a queue is full | 9.4 s, because the full queue was the last hop's | 25 |
| **The limit follows the radio's typical link rate**, at which the previous hop sends | 7.96 s | 0 |

The 7.96 s of seed 4 have another cause, which is not known. The test's limit is 8 s.
