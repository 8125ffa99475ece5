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
| Refused uploads kept sending, [since fixed](bugs/bug-675-refused-upload-keeps-sending.md) | The link layer could not take back a closed stream's packets, and repeated them. At 50 jobs a second the radios gave up 7,100 uploaded packets a second, which were all sent again. That deepens each overload |
| Urgent messages | Their p99 is set by the few recipients below 3 dB, and was 9.5 s before and 15 s after. With about 150 urgent messages in a run, that is one or two of them |

A drone that chose its power for each frame would disturb less, since half of its handhelds need 5 dB less than the weakest. The model's radios, like nl80211, have one power for all frames.

## The second round

Seed 12001 is harder: a851817e had 76.9% on time in 20 s. The runs below have that seed and length unless stated, which is 650 jobs. Similar builds differ by 2 to 3 points, because a channel either collapses or does not.

### Bounds

A private copy of the model made some of the drones' frames inaudible to other drones, and to handhelds beyond 1.5 km.

| Inaudible | On time | Slowest urgent messages |
|---|---|---|
| Nothing | 76.9% | One undelivered after 5 s of drain |
| The 802.11 acknowledgements of small frames | 89.4% | 11 s |
| **Every frame** | **98.5%** | Two undelivered |

**So 99% of the jobs and an urgent p99 of 1 s are out of reach even without interference between cells.** The p99 of about 110 urgent messages is the last of 2,500 recipients of a mayday.
In the last row, a handheld had no link to a drone for over 1.5 s in 18 cases, and for over 3 s in seven. Their drones were at 2 to 5 dB, or they had never found one.

### Who fails

All drones of a channel hear each other, so each CTS reserves the whole area, and the 11 channels are 11 queues. Uploads at the slowest rate need 4 s of airtime a second without any loss, and had 7.3.
The queues are uneven. Channels 6, 11 and 44 had 39% of the jobs and 84% of the refusals, and on them handhelds with 8 to 12 dB failed too. The others refused 5%.
The score preferred 2.4 GHz, because the slopes of a weak signal multiplied its 1.6 dB, and it ignored a busy share below 25%. The size of an upload mattered little: 11% of those of 50 KB were refused, and 22% of those of 150 KB.

| Goodput in Mbit/s of airtime, by true SNR | 4 dB | 7 dB | 9 dB | 11 dB | 14 dB |
|---|---|---|---|---|---|
| MCS 0, the only rate of the mask below 12 dB | 1.9 | 2.6 | 3.0 | 3.4 | 4.5 |
| MCS 1 | | 4.2 | 6.4 | 7.1 | 7.8 |
| MCS 2 | | | 7.5 | 10.1 | 10.4 |

Rate control retries at slower rates, so the first row has more of the bad moments. A join had one initiation, since a shared channel allowed one a second and a join lasts 400 ms.

### What was built

Seed 12002 ran for 30 s, and gains little. These builds also had a longer silence before a probe, which changed no counter and was dropped.

| Build | On time, seed 12001 | On time, seed 12002 | There: upload p50; message p99; handovers; failed joins |
|---|---|---|---|
| Refused uploads stop sending | 81.2% | 93.7% | 244 ms; 3.2 s; 1,807; 791 |
| **And all four changes** | **90.5%** | **94.8%** | 192 ms; 2.0 s; 1,252; 382 |
| Without the rates of a margin of 2 dB | 84.9% | 94.5% | 257 ms; 2.3 s; 1,333; 416 |
| Without the cost of the busy share and the band | | 93.2% | 206 ms; 2.4 s; 1,293; 432 |
| Without a hysteresis of 1 dB of SNR | | 92.3% | 203 ms; 3.9 s; 1,639; 505 |

The fourth change is an initiation every 100 ms. By itself it cut the outages of 0.8 to 3 s from 109 to 77, in builds with the broadcasts below.
On the unused seed 12004, for 30 s, the four took the jobs on time from 86.1% to 91.3%, and the message p99 from 5.1 to 2.4 s. The urgent p99 was 17 s before and 16 s after.

| 30 s, with all other changes up to 651c5d00 | a851817e: on time; message p99; urgent p99 | 651c5d00 |
|---|---|---|
| Seed 12001 | 79.3%; 4.3 s; 15 s | 89.0%; 2.1 s; 10 s |
| Unused seed 12015 | 91.9%; 2.1 s; two deliveries of maydays missing after 15 s of drain | 94.3%; 1.8 s; the same. With a longer drain all arrived, and the p99 was 45 s |

The faster rates first applied to every weak link. They gained nothing on `wifi-europe.yaml`, and `wifi.yaml` at 260 jobs/s had 99.6% instead of 99.8%, so they need the common loss of ruins.

### What failed

| Option | On time | Against | Why |
|---|---|---|---|
| **Uploads below 9 dB as broadcasts,** in rounds of 32 packets with one acknowledgement, so that the drone sends no CTS | 92.3% | 90.5% | Only 24 to 29% of the packets arrive without a reservation. The gain is within the noise, and a round would keep the cell's maydays off the air. It had gained 6 points before the other changes |
| The same in full rounds without pauses; in half-size packets | 86.2%; 84.8% | 88.9% | The drone's acknowledgements collided with the next round. Half packets arrived no more often |
| All small frames in a common 110 ms of each 250 ms, by the wall clock | 78.3% | 76.9% | 77% of the drones' acknowledgements fell into their window, but uploads only rose from 47 to 56% of their packets outside it |
| That, with broadcast uploads that pause in the window | 88.3% | 87.4% | |
| A handheld's batches as 2 to 7 broadcasts, which no drone acknowledges | 89.4% | 90.5% | The copies hit the RTS frames of their own cell |
| RTS for every frame, with a window of 63 slots | 88.0% | 90.5% | Message p99 7.6 s |
| Wider windows for small frames, and probes after 100 ms | 86.9% | 90.5% | A third fewer attempts of bare packets, and no gain |
| A margin of 0 dB; no MCS 0 above 7.5 dB | 88.2%; 89.9% | 90.5% | |

The wrong guess was that removing one kind of the drones' frames would gain what its idealized removal gains. They send about 8,000 a second, no kind has over 30% of them, and each substitute brought frames of its own.

### Open

A team that starts far from the drones on its first channels can stay relayed through a gateway at 3 dB, although a drone on a channel with radar detection has 15 dB. The gateway may not take its relayed handhelds there, and they do not scan.
Field mode has no such access channels.
