# No message crossed a partition without GPS

**Found by** reading the documented limits.

**Cause.** Ferries were chosen by positions, so a drone without a fix never answered the poll.

**Fix.** Such a drone multiplies the predicted break probabilities of its links, which need only signal levels. It answers if the product is high enough, and the custodian loads the likeliest one.

The table has `shuttle.yaml` without GPS on seeds 31 to 38, where about 830 messages cross. GPS needs one copy for each.

| Horizon, threshold | Seeds on which every message took the next departure | Copies on those seeds |
|---|---|---|
| 10 s, 3% | 7 | 2,075 to 3,897 |
| **10 s, 10%** | 7 | 1,342 to 2,676 |
| 10 s, 20% | 4 | 1,340 to 2,161 |
| 10 s, 35% | 2 | 819 to 1,754 |
| 5 s, 5% | 6 | 1,026 to 2,510 |
| 20 s, 40% | 3 | 1,340 to 2,161 |

**Rejected.** The simulator keeps a flight plan without a fix, but a real autopilot gives none.

**What remains.** A departure can be missed: that happened on 4 of the seeds 31 to 46, until [a later fix](bug-624-ferry-without-gps.md). A drone that leaves in a group, or whose links break without fading, is not predicted. Only copies on every drone would cover that.
Until its links break, such a drone has the same signal levels as one that stays, and afterwards it cannot be loaded. No prediction can therefore be exact. Copies on all of 150 drones would multiply the airtime of
every waiting message by up to 150, also for handhelds that are only switched off; that was not tried. A missed departure loses nothing: both custodians keep the message for the next one.

**Cost.** Drones without GPS at the edge of the swarm also get the backlogs of handhelds that are only switched off. An itinerary may have no waypoints.

**Test.** `simulator.TestMessagesCrossAPartitionWithoutGPS` was the known issue. It makes 1,612 copies, of 1,674 that it allows.

## A second attempt: more frequent polls

Signal levels show a departure only seconds ahead, so I polled more often. That trades copies for misses, and no variant removed the misses within the limit of two copies for each message. All were undone.

| Variant | Seeds with a missed departure | Copies on the other seeds |
|---|---|---|
| Unchanged | 4 of 31 to 46, and 10 of 47 to 78 | 871 to 3,508 |
| Load every listed drone, and not only the likeliest | The same 4 of 31 to 46 | 871 to 3,508 |
| Every drone polls every 2 s instead of 5 s | 0 of 31 to 46, and 1 of 47 to 78 | 868 to 3,792 |
| A drone without a fix polls every 2.5 s | 2 of 31 to 54 | 861 to 3,190; 2,365 in the test that allows 1,674 |
| That, with a horizon of 5 s | 5 of 31 to 46 | 792 to 2,745 |
| That, with a threshold of 20% | 6 of 31 to 46 | 792 to 2,948 |

Frequent polls are the best lead if more copies are acceptable. Before ferries were loaded with urgent messages first, 9 of the 48 seeds missed a departure, and afterwards 14.
On the seeds 79 to 142, the counts are 12 and 13. That order therefore costs little or nothing, but about one run in five misses a departure either way.
