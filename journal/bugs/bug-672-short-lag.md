# 672: A short lag throttled a drone for many seconds

**Found by** an independent test of overload, which compared 843f9177 with f8f3d34d.

**How it showed.** On noisy hosts, the message p99 of `peak.yaml` was 6 to 33 s against 0.12 to 0.44 s. One handheld that stalled, and sent one text a second, gave two healthy senders of its drones a p99 of 9 to 14 s.

**Causes.** There were two, both in `message/flow_window.go`.

1. One submission with a lag above 40 ms cut the window to 50 messages a second, and restarted a growth that takes over 5 s. A lag every few seconds kept the window closed.
2. The sender's lag closed the window that all senders of the drone share.

**Fix.** The invariants are "a lag that has ended limits nothing, unless messages caused it" and "a sender's lag limits no sender without one".

1. Lags with gaps of under 1 s form an episode. The window shrinks at once as before, but grows slowly only after an episode of 1 s. A flood renews the lag as soon as the window reopens, so it makes such an episode.
2. Lagging senders pass a second window of the same type (`lagging_sender.go`). If all senders lag, it acts as the one window did.

**Options.** The flood is `TestMessageFloodDelaysNeitherMaydaysNorJobs/processor` on the seeds 1 to 8, with about 35 jobs each, so one job is three points.
The fifth is a fifth of `peak.yaml` with all staff on four cores. Both are simulated.

| Rule for the slow growth | Flood: mean jobs on time; seed 1 | Fifth: message p99 on seeds 1 and 2 |
|---|---|---|
| After any lag (843f9177) | 95.2%; 97.0% | 9.8 s on seed 1, by the finder |
| A leaky bucket of the lags themselves, which was the finder's patch | 87.9%; 93.9% | 0.28 s on seed 1, by the finder |
| The same, with the second window | 90.3%; **81.8%**, which fails the test | 275 ms on seed 1 |
| A bucket in which each lag counts for 250 ms | 92.4%; 93.9% | 275 and 284 ms |
| The same with 500 ms, or with half the bucket | 95.2 and 97.2% | The same |
| **An episode of 1 s**, with gaps of up to 1 or 2 s | 92.4%; 93.9% | The same |
| The same, and at once if a lag returns after a reopening | No change | The same |

The first guess was that the second window had broken the flood test. Eight seeds showed that the bucket had, and that seed 1 had hidden it: a throttled drone has few lagging samples, so the bucket never filled.
The two best rows take a single stall of 0.7 s for a lasting one, which is the finder's trigger on real processes; that follows from their constants and was not run. The episode needs no bucket.

**Cost.** A flood that saturates the processor gets one more burst before it is recognized, which costs about one job of 35 in that scenario.

The link layer also no longer allocates for each packet and description. That is the finder's patch, who measured 3.5% less processor time with it.

**Tests.** `message.TestShortLagsLeaveNoBacklog` and `TestLaggingSenderLimitsOnlyItself`. The case "lag" of `TestGuaranteedRateFollowsTheCongestedResource` now reads the same rate from the second window.

**Open.** A sender whose lag stays just below 40 ms is not limited, as before. The processor time of row 673 is not addressed.
