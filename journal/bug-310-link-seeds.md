# Bug 310: the link tests pass on their default seed only

**Found by** the reviewer of the test changes, a model. Before this work, 7 of the seeds 101 to 124 failed. Two causes were faults of the system.

| How it showed | Cause | Fix | Test that fails without it |
|---|---|---|---|
| Seed 101: an urgent datagram took 1.2 s into a flooded 2 Mbit/s radio | The radio took its standing queue for a longer delay, and restored its capacity from before the queue. That was the unmeasured hint, 25 times the rate | Drops in two consecutive samples also lower the capacity that is restored | `TestOverflowingRadioDoesNotReturnToItsHint` |
| Seeds 104, 105 and 113: 13 to 26 false breaks on a channel without a survey | A drone that most uploads had chosen got no more airtime than any sender. Its late acknowledgements caused probes, whose answers grew its queue to 260 frames | After late answers and a recent queue, both over 35 ms, probes are spaced as with a survey | `TestProbesOfADeferredNeighborCauseNoStormOfBreaks` |

Of the seeds 101 to 400, an urgent datagram took over 1 s on 11 before, on 3 with the first fix, and on 2 with both. The worst times were 2.1, 1.7 and 1.15 s.

| Twelve uploads, seeds 101 to 160 | Most breaks | Failing seeds | Verdict |
|---|---|---|---|
| Before | 26 | 5 | |
| Answer repeated probes less often | 16 | 2 | Rejected: the test with 50% loss then failed on two seeds |
| Space the probes after any late answer | 3 | 3 | Rejected: loss and pauses cause late answers too, and two tests failed on the default seed |
| Also require a recent queue | 5 | 2 | Chosen |

**Cost.** While a radio shows both signs, it detects a real break later. The worst median delay of messages in those 60 seeds rose from 134 to 248 ms. Seeds 108 and 114 passed before and now fail.

**Still open.** Five of the 24 seeds miss a limit on delay or throughput, and `test/known_issues/run` has them as expected failures ([list](../docs/link.md#limits)). They were not traced.
The slow urgent datagrams that remained after the first fix had one cause. A standing queue enters the delay baselines, its drops then count as radio loss, and the radio stays overloaded
with 30 to 40% loss. Capping the credited loss was not tried, because a real rise in loss would then look like an overflow.
