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

**Cost.** While a radio shows both signs, it detects a real break later. The worst median delay of messages in those 60 seeds rose from 134 to 248 ms. Seeds 108 and 114 had passed and then failed.

## The seven seeds that remained

The network fixer, a model, traced each of them. `link.TestRegressionSeeds` runs them, and each fails without these fixes.

| Seeds | Cause | Fix |
|---|---|---|
| 103, 114 | A burst overflowed a link that had become slow, and the sender then waited. A sample over that wait set the rate to 8 of 125 KB/s | A sample with drops that is mostly idle time at most halves the rate. Neither it nor one across a pause shows that drops are radio loss |
| 110, 118 | The late answer at the end of an upload kept its queue in the round trip, so the next first probe came after 50 ms or more | At the end of an upload, a prompt answer to a probe resets the round trip |
| 278, 348 | A flooded radio took its queue for a longer delay after one low sample. Its drops then counted as radio loss, and so as served airtime | The time for a queue to drain starts again at each sample without one. Packets that are missing while the radio has a queue are no radio loss |
| 108 | A queue of acknowledgements in the drone counted as propagation delay. The window grew to 230 KB and filled the handheld's own radio | The base round trip is at most twice the sum of the one-way baselines, and a rise of the incoming one alone counts slowly |

The fixes were tuned on seeds from 101 to 700. A first check on 5001 to 5200 showed five new failures of `TestSmallRiseOfDelayCostsARadioNoCapacity`: a radio noticed drops after its queue
had drained, and took its low load for its capacity. Those drops are now ignored (seed 178). The seeds 6001 to 6200 were used for no decision.

| Failing seeds of those 200 | Before | After |
|---|---|---|
| Twelve uploads on one channel | 15 | 7 |
| A change of rate and delay | 7 | 3 |
| A break is detected within 100 ms | 3 | 0 |
| A radio of unknown rate | 2 | 0 |
| A small rise in delay | 2 | 2 |
| Urgent datagrams in a flood | 0 | 0 |
| Four other tests, on the same seeds | 10 | 10 |
| Any test | 35 | 22 |

The slowest urgent datagram of a run fell from 660 to 480 ms at the 99th percentile, and stayed at 790 ms in the worst run. A time of over a second is too rare for 200 seeds to show that it is gone.

| Rejected | Reason |
|---|---|
| Accept a rise of the outgoing delay alone only after two equal measurements | At 0.25 Mbit/s, 5 of 90 large jobs failed instead of 1 |
| Reset the round trip at any prompt answer to a probe | Overload seed 18083 had 237 of 244 jobs on time after its overload. It is close to its limit: subsets of these fixes gave 237 to 244 |
| Wait for 32 packets before a radio's queue counts as a longer delay | It added almost nothing to the other fixes |
| Without a survey, let messages share packets behind a queue of 35 ms | It raised the median delay. It also cut the failures of twelve uploads from 3 to 1 in 250 seeds, too few to judge |

**Cost.** After a lasting rise in the delay of the acknowledgements alone, a link needs a second for each 20 ms to regain its rate
(`TestDelayOfOnlyTheAcknowledgementsEnlargesTheWindowOnlyIfItLasts`). The mean goodput of twelve uploads went from 78.3 to 78.1%.

**Still open.** The remaining failures are [listed](../link-transport.md#figures-and-failing-seeds-at-59d20f02), and were not traced. Twelve uploads fail half as often, but their worst run got worse: a median of 2.6 s instead of 0.5.
The earlier code reached 2.1 s on the seeds 5001 to 5200.
