# Repair lanes

**Problem.** The rate of an idle link is an estimate, and repairs were paced by it. Each correction added a guess: a required speed-up, a ratio of waits, two sizes of batches,
a loss of score, disk probes, and two token buckets with shared tokens. Five known issues remained, in each of which a second lost drone could lose stored data. [The history](bugs/bug-new-traffic-starves-repair.md) has 233 lines.

**Decision.** One rule paces all offers and queries: a window for each drone and class, sized by what that drone has answered. One rule corrects a bad choice: each overdue offer allows one more on another lane.

## Options

Simulator with the real link layer (`narrow_radio_test.go`), seeds 1 to 60, third copies off. Each cell has the repairs over the limit, and the median and the worst time in seconds from the kill.
The limit is 12 s on the shared radio, whose airtime alone is about 6 s, and otherwise 5 s.

| Variant | Shared radio of 500 kbit/s, four neighbors | Fast link after an outage | Fast link to a disk with 0.8 s syncs | Fast link with a round trip of 300 ms |
|---|---|---|---|---|
| Before | 3; 10.0, 13.7 | 7; 3.7, 6.1 | 0; 4.4, 4.9 | 50; 5.5, 10.9 |
| **Lanes as built** | 0; 10.0, 11.0 | 0; 2.4, 3.2 | 0; 2.8, 3.5 | 0; 3.9, 4.4 |
| A batch ends only when all of it is answered | 0; 10.1, 11.1 | 0; 2.4, 3.2 | 0; 2.9, 3.5 | 15; 4.6, 6.6 |
| The window grows eightfold within 0.5 s, and halves otherwise | 0; 9.8, 11.8 | 0; 2.4, 3.2 | 0; 2.8, 3.5 | 7; 4.0, 5.7 |
| No second offers | 0; 9.9, 11.3 | 0; 2.8, 3.5 | 0; 3.2, 4.1 | 1; 4.3, 5.6 |

With one neighbor on the shared radio, the median rose from 8.7 to 8.9 s. That is the cost of waiting for answers.

- **The receiver answers an offer on arrival,** and again after its sync. An earlier prototype followed the link's acknowledgements, which reach only one hop, so it could not have paced a distant holder. The sync's answer alone would let a slow disk set the window.
- **The window follows the delay beyond the round trip.** A fixed threshold of 0.5 s takes a long round trip for a slow link.
- **Second offers replace the disk probes.** Their number doubles each 0.5 s, so the only intact disk among eight is found in 1.5 s (`TestRepairFindsTheOnlyIntactDiskWheneverTheOthersStall`). That test, and not this table, is why they stay.
- **Streams are lane traffic too, in the repair class.** They used the bulk class, which an urgent flood starves, and were never moved. That closes the two known issues of large inputs.
- **All repairs use the repair class.** Urgent items used their own queue until it was full, and then took turns by a byte count.
- **Queries go through lanes,** which bounds the unanswered ones. The two retry budgets of custody went.

## Wrong guess

My first lane waited for the whole batch, and 6 of 20 long round trips were still late. The log of its windows showed delays of either 10 to 40 ms or 320 to 350 ms: one packet in a hundred is lost,
so most batches waited a round trip for one retransmission, and were then taken for slow. Ending a batch at three quarters fixed that.

## The stall that was never diagnosed

[One repair stall](bugs/bug-new-traffic-starves-repair.md) lost texts in 5 of 8 runs, with 2,000 texts and a fast link beside narrow ones, and was put down to a tester's proxy. It was real.
In the simulator, with round trips of 2 and 20 ms, the old code took over 5 s on 7 of 16 seeds, and 9.8 s at worst. Lanes take 3.4 to 4.2 s (`TestLargeBacklogKeepsAFastLinkBusyBesideNarrowLinks`).
I did not trace the old cause. The likely one is that offers on the narrow links held the budget that all neighbors shared.

## Limits

A lane toward a dead drone stays closed until the pings end, about 2 s. The airtime of a streamed body still comes from the link's estimate; a wrong one costs one second stream.
