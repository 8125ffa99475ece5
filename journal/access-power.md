# Power and other settings of the access radios

The figures are from the [access benchmark](access-channels.md#the-benchmark): the share of uploads that finish within 1 s.

## Drones drown each other's uploads

Two drones have free space and 12 dB of antennas between them. One at 23 dBm and 3 km arrives at −81 dBm, which is as strong as the other's own handheld at 1 km. Each of its acknowledgements, CTS frames and beacons
destroys part of an upload in every cell on that channel, and each CTS makes those drones refuse their own handhelds' RTS.

| Drones' power | Channel plan | Within 1 s |
|---|---|---|
| The limit | ID modulo 11 | 37.5% |
| 17 dBm | | 85.2% |
| 17, 15 and 13 dBm, with RTS only above 1,000 bytes | | 87.3%, 90.2% (with coverage class 4) and 87.2% |
| The weakest handheld gets 8 dB; 5 dB | | 76.4%; 75.4% |
| 16 dBm | Rows of 13 | 89.4% |
| **The weakest handheld gets 8 dB**; 3 dB | | 91.4%; 88.6% |
| The limit, against the final rule; seed 2 | Even rows | 64.5% against 94.0% |

A fixed reduction first seemed better than the adaptive one. It had a side effect: all drones seemed weaker, so handhelds chose the nearest one more strictly. With that preference in the
[score](access-handover.md#the-score), the adaptive rule is as good, and it also serves a handheld at 2.4 km or in a ruin.

A quiet drone cannot be found from far away, and its CTS does not reach a distant newcomer. A broadcast solicitation needs no CTS, so it carries the request for more power.
On a channel with radar detection that is not enough, because a handheld may send there only while it hears a drone. Running the tests with 100 seeds showed joins that failed at 800 m.
Those drones now send each beacon at full power, and the handheld answers within 16 ms. That gives 87.1% and 79.5% with seeds 2 and 3, against 86.5% and 81.8% without. Raising only one beacon
a second gave 86.4% and 80.9%, and was dropped because a distant handheld would need many scans.

## What did not help

| Change | Before | After |
|---|---|---|
| Handhelds reduce their power to 20 dB of SNR; to 16 dB | 91.7% | 81.7%; 62.3% |
| Handhelds mask the rates below the one with a margin of 9 dB; 6 dB; 3 dB | 96.0% | 93.9%; 78.0%; 20.3% |
| Handhelds avoid 2.4 GHz by 4 dB | 91.7% | 90.5% |
| Drones on 2.4 GHz are 3 dB quieter, and avoided by 1.5 dB | 96.4% | 96.6% |
| One upload at a time and no RTS, at 15 dBm | About 90% | 63.7% |

The first two came from one wrong guess: that most losses were collisions, which rate control mistakes for a weak signal. In fact the interference of other cells lasts, and leaves a SINR about 9 dB below the SNR.
The slow rates are needed.

## Small gains

| Change | Before | After |
|---|---|---|
| One upload at a time instead of two, at full power; not adopted | 37.5% | 43.3% |
| RTS only above 1,000 bytes, at full power | 37.5% | 48.5% |
| The same, with the final settings | 97.2% | 98.0% |
| Coverage class 4 instead of 6, which loses handhelds beyond 1,800 m | 93.4% | 96.0% |
| The class follows the distance, against 6; seeds 2 and 3 | 95.1% and 87.6% | 94.0% and 91.5% |

The last is within the noise in one seed. With the class from the position alone, a handheld whose GPS was wrong by 1 km never got a CTS in time while its link stayed up, so the signal now sets a lower bound.
