# Access links in ruins

**Problem.** With `ground_loss_db: 10`, `wifi.yaml` failed at a tenth of its load: 88.1% of 30 jobs a second were on time, and nearly all others were refused during their upload.

Unless stated, the runs are `swarmnet simulate scenarios/wifi.yaml --seed 9601 --set radio.wifi.ground_loss_db=10 --job-rate 30 --message-rate 500`, for 24 s. That is 738 jobs, so differences under 1.5 points are noise.
A throwaway trace gave each frame's fate and strongest interferer, and each second every handheld's true SNR toward all drones.

## How much is physics

| Handhelds, in a run of 36 s | Below 3 dB, the need of the slowest rate | Below 5 dB | Below 7 dB |
|---|---|---|---|
| Toward the best drone, with its shadowing | 0.0 to 0.4% | 1.3 to 3.0% | 7 to 10% |
| Toward their own drone, at 59d20f02 | 0.7 to 1.8% | 4.2 to 6.1% | 13 to 14% |
| The same, with the new estimate below | 0.6 to 1.9% | 3.4 to 6.0% | 11 to 14% |

So almost everybody has a usable link **without interference**. The gap to the best drone is shadowing, which a handheld can measure only by joining. Only about 1% were on a drone that positions show to be worse.

The loss is interference. The ruins weaken each handheld by 10 dB, but not the path between two drones, and the drones now need their full power. One 5 km away arrives 9 dB above the noise, and one 10 km away 3 dB.
The drones send about 1,000 short frames a second on each channel, and a full packet at the slowest rate lasts 1.8 ms. The refused uploads had a median SNR of 5 dB.

| Fate of the uploads at 59d20f02 | Share |
|---|---|
| Airtime lost to a frame of another drone | 41% |
| Airtime lost to other handhelds | 3% |
| RTS frames without an answer | 62% |
| Time in which a refused upload was on the air | About 250 of its 1,550 ms. The rest was the backoff after those RTS frames |

## What was built

| Change | Measurement | Before | After |
|---|---|---|---|
| The bulk window of a weak link ends at 127 slots instead of 1,023, and drones use only the slowest rate; 15 s | On time | 87.0% | 91.1% |
| A missed beacon counts as 1.5 dB, and each decibel below 8 dB costs 4 more | Error of the estimate on links below 5 dB; on time | +1.6 dB; 91.5% | +0.7 dB; 92.6% |
| Signals are compared 2.5 s ahead instead of 5 s (with a faster rate mask, not kept) | Handovers; handhelds that scan | 1,510; 0.3% | 1,342; 0.1% |
| Drones of weak cells use MCS 0 and 1 | The drones' retries a second | 1,790 | 960 in all cells; 1,200 as built |
| A fading link is probed after up to 2.5 times the silence | Drones given up; on time | 48; 91.2% | 26; 92.7% |
| No unicasts of maydays in a cell of weak handhelds; 30 s | On time; mayday p50 | 85.6%; 119 ms | 91.6%; 56 ms |
| **All, at 405b8294; 30 s** | On time | 88.1% | **90.8%** |
| The same at 50 jobs and 833 messages a second, one commit earlier | On time | 65.0% | 69.1% |

The narrow window first applied everywhere. The test with 24 hidden senders on one channel then finished 20 jobs instead of 82, so it needs a weak link and a channel under 45% busy.

One team of ten had no drone for a whole run, although one was 7 to 12 dB above the noise. Its handhelds had met, and linked handhelds skipped the channels with radar detection in three of four sweeps. Their first sweeps are now full.

## What failed

| Option | Result |
|---|---|
| **Admitting a job at 1.6 s by its upload's progress** | 94.7% on time, but 2 of the 29 jobs that it admitted missed their deadline. One needed 1.4 s where 0.3 s was forecast. P4 allows 0.1% of all jobs. `wifi-faults.yaml` had 15 of 159 |
| The same, only once the upload is complete | 1 of 13 missed it on `wifi-incompressible.yaml` |
| No RTS; 15 s | 82.9%, and twice the airtime |
| RTS for every frame; 15 s | 92.8% against 91.1%, but refused RTS frames use up the attempts of small packets: message p99 6.4 s against 2.1 s |
| A bulk window of at most 31 slots | 91.1%, as with 63 |
| A rate mask with a margin of 4 dB instead of 6 | No gain |
| A handheld below 4 dB tries other drones, and a lost one tries those down to −3 dB | 89.8% against 92.6%, with 16% more handovers. The tried drone is as often worse as better |

The wrong guess was that the choice of drone was the main loss. The channels at 2.4 GHz have only 1.6 dB more SNR, which the score already uses. A relay through another handheld gains only shadowing, since handhelds reach each other for about 100 m there.

## What stands in the way

| Limit | Measurement |
|---|---|
| The drones' short frames, many of which answer other uploads | Without maydays, which cause about a fifth of all frames, 94.6% are on time. At 8 jobs and 133 messages a second, 98.9% are (30 s) |
| Refused uploads keep sending | The link layer cannot take back a closed stream's packets, and repeats them. At 50 jobs a second the radios gave up 7,100 uploaded packets a second, which were all sent again. That deepens each overload |
| Urgent messages | Their p99 is set by the few recipients below 3 dB, and was 9.5 s before and 15 s after. With about 150 urgent messages in a run, that is one or two of them |

A drone that chose its power for each frame would disturb less, since half of its handhelds need 5 dB less than the weakest. The model's radios, like nl80211, have one power for all frames.
