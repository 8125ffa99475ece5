# Emulator: link state without a relay, at 400,000 packets/s

## Problem

200 processes must agree on the state of about 14,000 live links, four times a second, without talking to each other.
The same model must run in the simulator, scale to 1,000 drones and 16,700 handhelds, and leave most of a 32-core host to
the system under test.

## Shadowing that any process can evaluate at any time

A first-order Gauss-Markov process is defined by a recurrence, but a process that restarts, or that meets a peer for the
first time, needs one value from the middle.

| Option | Cost | Verdict |
|---|---|---|
| Run the recurrence from the start, per pair | Grows with run time; a drone has several hundred possible peers | Rejected |
| Restart it some time constants before the step | 260 steps for five time constants, and the two ends differ unless they restart at the same step | Rejected |
| Store every margin | About 840 steps for each of some 100,000 nearby pairs | Rejected: tens of megabytes for values that are mostly never read |
| Recursive bisection: a midpoint is Gaussian given its two ends, with a hashed innovation | 16 hashes for any step, about 1.5 per step in blocks of 32; exact covariance | **Chosen** |

Only the chosen option was built; the costs of the others are arithmetic. Hysteresis still needs history, so the generator
stores each link's transitions (2 bytes each), and a process computes a margin only for a link that carries a packet in that
step. The same transitions are the report's ground truth.

The generator finds pairs with a grid and skips 8 s blocks in which a pair would need more than 4 sigma of shadowing. A test
recomputes the mesh links from raw margins without pruning and allows 1 differing step in 10,000.

| Scenario | Nodes | Generation, 4 cores | File |
|---|---|---|---|
| `peak.yaml` | 2,650 | 0.27 to 0.29 s | 2.6 MB |
| `large.yaml` | 17,700 | 1.96 to 2.04 s | not measured |

6.7 times the nodes cost 7.2 times the time.

**Wrong guess: the median lifetime.** The first version took the median of the links that came up and broke within the
trace, and got 9.75 to 10.25 s where the design expects 14 s, although the mean, degree and correlation time all matched. The
channel was right and the estimator wrong: in a 210 s trace the long links are the ones that are cut off. The Kaplan-Meier
estimate gives 13 to 13.5 s.

**A difference from the design's estimate.** Handhelds hear 5.1 drones and are uncovered 0.01 to 0.03% of the time, against
the estimated 4.8 and 0.1%. I guessed at the drones' border. The main cause of the second figure was that walkers drifted to the centre; see [testbed-review.md](testbed-review.md).

**Open-ended runs.** Wrapping the trace would teleport every drone. Playing it backwards keeps positions, plans and links
continuous, at the price of one reversal of velocity per trace length.

## Budgets

A packet passes two budgets at each end (link and total). Taking the later of the two and advancing both to it would let one
backlogged link block the drone's other links, which the contract does not ask for. Each budget is instead an independent
fluid queue, and the packet leaves when the last has served it. The receiver charges a packet as if its airtime overlapped the
sender's, so an idle link costs one serialization time and not two. One unicast packet through both ends costs 236 ns and no
allocation in memory (`BenchmarkUnicast`).

The contract gives jitter but does not say whether it reorders. One radio link does not, so a packet is held behind its
predecessor; every delay stays within the stated range.

## Where the packet waits

Sending at once with a future time stamp would be cheapest, but a killed drone's queue would still be delivered for 50 ms.
Holding the packet until it departs pays for two ticks, up to 4 ms, against a 2 ms delay. The sender therefore holds a packet
until the tick before its departure and stamps it, and the receiver schedules from the stamp.

## CPU

200 processes with the links of `peak.yaml` and no protocol: bulk flows of 1,400-byte packets, 200-byte packets to all
neighbors, and beacons, 400,000 packets/s in all. 6 s runs, alternated, on a 32-core VM that other work kept at a load of about 28.

| Variant | Cores (user + system) | Lag p99 |
|---|---|---|
| No traffic: the 2 ms tick and one empty `recvmmsg` | 4.6 | |
| `sendmmsg` and `recvmmsg`, frames packed per destination process | 10.7, 11.3, 10.8 | 2.1 ms |
| The same with UDP segmentation and receive offload | 10.2, 10.2, 10.7 | 2.1 ms |

I expected offload to halve the cost. It gains 5%: a link carries 3.4 full packets a tick, and most packets are small and go
to different processes. It stays on because it costs only padding. The profile is flat: the scheduler's context switch is 16%,
the next kernel function 6%, and the largest model function 3%. That function is far cheaper in the microbenchmark, so I read the
rest as cache misses of processes that run for 100 µs and sleep. Fewer packets, not a faster emulator, is the remaining lever.

## A pause is not lag

From inside, SIGSTOP looks like an overloaded host, and the Go runtime delivers SIGCONT only after the loop has resumed and
recorded its late packets. Those samples are kept apart for 250 ms and discarded if the signal arrives. Packets that the paused
process still had queued would show up as lag at their receivers, so the sender accounts for any packet more than 100 ms late
and stamps it afresh.

## Late packets looked like a full queue

A budget is the time at which its queue empties, and a packet was dropped if that lay 50 ms after its departure. A sender that
was descheduled for 60 ms delivers packets that departed before others which the receiver has already charged, so an idle link
dropped all of them. Lag thus became loss, and loss became retransmissions and more lag: the emulator was part of the overload loop.

Charging a late packet at its arrival would turn a paced flow into a burst. Ignoring the budget would add capacity. A budget now
remembers how much airtime went unused, and a packet more than 5 ms late takes from what was unused after its departure, or else
joins the present queue. `TestLagNeitherDropsPacketsNorAddsCapacity` holds both properties, and a simulated run of `small-host.yaml`
gave the same output byte for byte before and after.

## The links of `peak`

With seeds 1 to 3, the median link lasts 13 s. On average a drone has 8.2 mesh links and a handheld hears 5.1 drones. A handheld hears no drone 0.05% of the time.
