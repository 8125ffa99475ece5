# Link transport

An image needs 171 ms of airtime on a 20 Mbit/s link, and the job's compute 200 ms, so the link layer decides how far
a job is from its 380 ms floor. Loss is 1% to 25% and says nothing about load. Queues are 50 ms of drop-tail at both
ends, and a drone's links share one total.

Two set-ups give the numbers below, both in virtual time. *Pair*: the fixtures of `internal/net/link`. *Quarter*:
`swarmnet simulate` with 40 drones, 667 handhelds, 80 jobs/s and 1,333 messages/s on 6.2 km × 6.2 km, which is
`peak.yaml` at the same density; *single* is that with the radios of `single-radio.yaml`. A quarter run has 1,000 to
1,600 jobs, so its p99 rests on 10 to 16 jobs and moves by about 30 ms between variants for no reason.

## Sharing a receiver

| Option | Quarter, job p99 (3 seeds) | Single, on time (3 seeds) | Single, message p99 |
|---|---|---|---|
| Each sender at the link rate, no back-off | not run; in the pair test, 8 uploads to one drone broke 3 links | | |
| Delay-based back-off only (`disable_grants`) | 713, 771, 634 ms | 74.6, 76.1, 73.4% | 1,006 to 1,314 ms |
| Receiver grants (chosen) | 643, 648, 639 ms | 98.8, 99.7, 99.8% | 150 to 163 ms |

It took four attempts to make grants stable. The test was eight uploads that start in the same tick toward one drone
(airtime floor 547 ms).

| How the receiver estimates a flow's use | Mean / last finish | Drops |
|---|---|---|
| Its measured arrival rate | 632 / 892 ms | 564 |
| The rate that the sender reports, and a model of the queue | 516 / 674 ms | 85 |
| Also: a new flow stops after one unanswered round trip; no back-off while a grant is the remedy | 497 / 708 ms | 0 |
| Also: guess from the rate whether a flow wants more | 509 / 712 ms | 0 |
| In place of the guess, the sender sets a flag; drain at most 40% of the total (chosen) | 472 / 718 ms | 0 |

The first version was wrong in an instructive way: under overload every flow *arrives* slower than its grant, so the
receiver concluded that it had capacity to give away. I had also missed that acknowledgements are charged to the
receiver's budget, so the grant that would end an overload waits in the queue that the overload built. A simultaneous
start therefore still costs about 100 ms; with Poisson arrivals it is rare.

Two flows in opposite directions of one link first relied on the airtime model alone. That held 14 ms of message
latency and caused 101 back-offs in 5 s. An explicit equal split gave 6 to 10 ms and 18.3 instead of 17.7 Mbit/s.

## Oldest first or equal shares

I expected oldest first to win everywhere, saw it win on one seed (p50 / p99 of 530 / 1,376 against 594 / 1,507 ms),
and removed equal shares. Three more seeds reversed the p99, so it came back as `equal_share_percent`.

| Equally shared | Single p50, 4 seeds | Single p99 | Quarter p99, 3 seeds | 160 jobs/s, p99 | Overloaded site, jobs done |
|---|---|---|---|---|---|
| 0% (default) | 508 to 526 ms | 1,758, 1,344, 1,275, 1,288 | 677, 621, 631 | 872, 823, 822 | 1,653, 1,440, 1,359 |
| 50% | 525 to 556 ms | 1,486, 1,262, 1,266, 1,150 | 707, 611, 627 | 910, 867, 804 | 1,707, 1,441, 1,394 |
| 100% | 579 to 608 ms | 1,380, 1,536, 1,473, 1,258 | | | |

On the reference radios there is no difference beyond noise, so the default stays 0. On one saturated radio 50% has the
best p99 on three seeds of four and beats 0% on all four; the packaged drone configuration, which assumes one radio,
sets it.

## Retransmission or forward error correction

In the middle of a transfer, selective repeat spends exactly the airtime of the lost packets, and no code can do better.
At the end, each round of repair idles the link for a round trip or a timeout. So only the end got a code: Reed-Solomon
parity over the unacknowledged segments, about 1.5 standard deviations more than the expected losses. I guessed that it
would not be worth its 200 lines. It was.

| Loss | Floor | Retransmission only, median / p99 | With parity | Extra airtime |
|---|---|---|---|---|
| 2% | 174 ms | 182 / 208 ms | 180 / 188 ms | 0.7% |
| 10% | 190 ms | 208 / 254 ms | 198 / 210 ms | 1.7% |
| 25% | 228 ms | 276 / 384 ms | 238 / 292 ms | 2.9% |
| 60% | 428 ms | 670 / 920 ms | 548 / 842 ms | 0.3% |

For whole jobs, parity lowers the quarter's median by 7 to 9 ms on each of three seeds, and the single radio's by 5 to
36 ms. Its effect on the job p99 is within the noise (−11, +19, +12 ms), because that tail is contention, not loss.
The link layer recognizes the end of a transfer by its shorter last datagram. Triggering on an empty queue would not
work: a relay that forwards chunks as they arrive has an empty queue at every tick.

## Detecting a break

At 25% loss a probe and its answer fail 44% of the time, so one in 100,000 false breaks needs 14 answerable probes, and
the target was 100 ms. Probes are therefore 2 ms apart once a link stalls, and they are counted, not timed.

| Version | Median / maximum detection |
|---|---|
| 24 probes, spaced by the smoothed round-trip time | 94 / 120 ms |
| 20 probes, spaced by the minimum round-trip time | 76 / 104 ms |
| Also a cap on the timeout's variance term | Within 100 ms, but 246 instead of 17 timeout retransmissions on a slow link |
| The capped timeout sends an empty probe; only the full timeout repeats a segment (chosen) | 72 / 98 ms |

The first run of 200 real processes on an overloaded host showed what a short timeout costs: a descheduled process looks
like a break, each break rerouted a whole queue, and the swarm did not recover (77,000 breaks in 30 s). Adapting to the
round-trip time cannot help, because the answer that ends a stall echoes the newest probe and so measures a short time.
But the stalled node knows, so it announces its recent tick gaps in its beacons. With twenty stalls of 300 ms, breaks
fell from 20 to 1. The price is slower detection on that node's links for about 10 s.

## Back-off

With correct nominal rates it does almost nothing (full `peak.yaml`: p99 623 ms with it, 631 ms without). It exists for
the field. A link configured as 20 Mbit/s that really has 8 or 2 carries 6.1 or 1.4 Mbit/s of payload, with a median
message latency of 14 ms. The first burst into the 2 Mbit/s link still causes one false break.

## Cost

One full packet costs 2.8 µs for both ends and the radio model together (`BenchmarkBulkPacket`, before parity), without
allocation.

## Figures and failing seeds at 59d20f02

These are in virtual time, from `go test -v ./internal/net/link`; `-seed N` selects another seed.

| Case | Result |
|---|---|
| 400 KB at 20 Mbit/s and 2, 10 and 25% loss, without parity | 182, 208 and 262 ms, of which 174, 190 and 228 are airtime |
| 5 s of upload at 20 Mbit/s and 35 to 60% loss in only its direction | 68 to 95% of the capacity in 31 of 32 runs, and 37% in one |
| A break on a link in use | Detected in about 70 ms, and within 100 |
| 3 s or 20 round trips after a change, between 1 and 50 Mbit/s and 1 and 100 ms | Over 80% of the capacity |
| Eight uploads into a radio of unknown rate | Over 80% of the capacity |
| Urgent datagrams while six senders flood a 2 Mbit/s radio | 14 ms at the median, and 176 ms at worst |

The tests meet their limits on the default seed. On some of the seeds 6001 to 6200, a test misses its limit.

| Case | Failing seeds | Worst result | Its seed |
|---|---|---|---|
| Twelve uploads start at once on one channel, with a radio that gives no channel survey | 7 | An uploading device's messages wait 0.8 s at the median instead of under 60 ms | 6084 |
| A change to a delay of 100 ms | 3 | The link carries 77% of its capacity | 6151 |
| A rise in delay under eight uploads | 2 | The radio's estimate falls to 54% of its capacity for a moment | 6026 |
| An upload one second after the neighbor has paused | 4 | It takes 254 ms instead of under 222 | 6165 |
| Two minutes of traffic between eight nodes at 25% loss | 3 | One false break | 6070 |
| Beacons at 20% loss | 3 | An idle link sends 13 probes instead of none | 6130 |
| Urgent datagrams beside repairs on a saturated link | 18 | Their p90 is 4 ms longer than beside messages, instead of at most 2 ms | 6010 |
