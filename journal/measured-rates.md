# Rates and timers from the link

The estimator described here was replaced by [a delay-based window](delay-window.md).

**Problem.** Rates were configured ceilings, and a round-trip sample could exceed the estimate by only 50 ms. Raising the
delay from 2 to 50 ms refused every job for 47 s: probes ran out before an answer could arrive, and the late answer was
discarded as too old, so the estimate never learned. A link configured as 20 Mbit/s that had 2 never told admission.

All figures are virtual time. *Pair* is the fixture of `internal/net/link`. *Rough quarter* is `rough-radio.yaml` at the
same density with 40 drones, 25 s and one 4 s spell of each delay; 0.5% of its jobs have no coverage at all.

## Options

| Option | Judgement |
|---|---|
| A window per link, steered by delay (Swift) | Not built. Its slack for jitter and lost acknowledgements stands in the radio's queue, in front of messages, and admission needs a rate |
| Packet pairs | Not built. Ticks of 2 ms and 50% jitter are longer than a packet |
| Loss as the signal | Useless at 1 to 25% of random loss |
| Pace at an estimate; measure the service rate of a standing queue; probe upward (chosen) | Below |

The ideas are those of BBR (delivery rate, a pause for the base delay) and Homa (receiver grants). A link and a whole radio
use one estimator. Delay that most neighbors share belongs to the radio; the rest belongs to the link.

## What went wrong on the way

| Version | Symptom | Change |
|---|---|---|
| Probe from 2%, doubled every 20 ms, always | Each reference upload built a queue and backed off (49 in 50 uploads); flow 0 of four got 13 instead of 18 Mbit/s | A limit that is confirmed twice holds for 400 ms of sending: 9 back-offs |
| Drops inferred from any 2-sigma shortfall, over 3 packets | A 4 Mbit/s link was estimated at 1.1 | 3 sigma, 4 packets, and a span of four times the jitter |
| The base delay is the minimum of the last 1.4 s | On a shared channel with 12 flows the queue became the base: message median 266 ms | The base rises only with a packet sent into an empty queue, and a flow pauses to make one: 26 ms |
| That, alone | When delay fell from 100 to 2 ms as the rate fell, the full queue was the base for good: estimate 2.6 times the truth, messages 516 ms | A long flow pauses every 1.5 s or 16 round trips: 8 ms |
| A radio backs off when offered exceeds served | After a step in delay, flows waited for acknowledgements but still claimed their rate; 55 Mbit/s radios were estimated at 8. Rough quarter: 96.4% on time | Away from the limit, a decrease needs a growing queue or drops: 99.0% |
| A radio's queue is the least excess of any neighbor | Among 400 handhelds, some baseline always includes the queue. 18 Mbit/s radios were estimated at up to 26 | The excess that two thirds share. Rough quarter fell to 98.1%, since rare beacons keep an old base for many seconds |
| That, alone | See above | A common delay that outlasts a lower load resets all baselines: 98.9% |

My first guess was that a measured rate should simply be kept. But a link that is reported as slow gets no traffic, and so
is never measured again, which is a loop of its own. Estimates therefore return to the hint within 3 s, and an idle radio
reports at least 3 Mbit/s. The price is one window of overshoot for each first use of a narrow link without a hint.

## Result

One 400 KB upload on an idle link without hints, 2% loss, without parity, median of 10:

| Mbit/s, delay | Floor | 0.1 s after the change | 3 s after |
|---|---|---|---|
| 1, 3 ms | 3,538 ms | 3,822 | 3,834 |
| 4, 3 ms | 887 | 938 | 934 |
| 16, 3 ms | 225 | 230 | 228 |
| 50, 2 ms | 73 | 80 (176 the first time) | 80 |
| 16, 40 ms | 273 | 356 | 362 |
| 20, 100 ms | 307 | 558 | 568 |

At a long delay the excess is one or two rounds of retransmission, which parity shortens in the whole stack.

The first 64 s of `rough-radio.yaml`, with its spell of 40 ms, then had 99.6% on time and a p99 of 1,493 ms.

**Misses.** That p99 is above the 1.2 s target. At 100 ms the model's jitter (50 ms) is as long as its queue. A long flow then needs about 5 s after a change, and
gets 65 to 90% of the link. Five flows that share a radio at 40 ms get 70%, because a grant takes 100 ms to act. A backlog of
messages has no grants, so several drones can still overrun one narrow handheld.

## Timers of idle links

An idle link has no round-trip samples, but each beacon has a timestamp. Twice the change of the one-way offset since the
last sample, less 200 ppm of drift, corrects the estimate. The first datagram after a step from 2 to 100 ms then breaks no
link. A link in use during such a step still breaks once, and resumes with the late answer.
