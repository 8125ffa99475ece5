# A link that follows its acknowledgements

**Problem.** Over ns-3's 802.11 a job took 351 ms at the median and TCP's 255 (seed 1, 1 job/s, 111 jobs). The link had
[one rate estimate](measured-rates.md), which a neighbor's burst lowered for seconds, and timers that took a MAC retry for a break.
Three tests had also been loosened.

Unless stated, figures are virtual time. *Small* is `peak.yaml` with 20 drones at the same density, for 36 s (1,460 jobs). *Single* and
*rough* are that with the radios of `single-radio.yaml` and `rough-radio.yaml`, and *air* is 45 s of `shared-air.yaml`. Pairs are job
p50 / p99 in ms. Between equivalent variants a p99 moves by about 30 ms on small, 70 on single and 200 on rough.

## Options

| Option | Judgement |
|---|---|
| A pure window, as in Swift | Not built. At 2 to 25% loss, each lost acknowledgement would stall it for 10 ms, and grants need a rate |
| **A paced rate from the measured service rate, a queueing-delay target, and a window around both** | Chosen. The present share and the capacity are separate, so contention is forgotten at the next flow |
| That, without receiver grants | Small 268 / 545 against 266 / 517, single 578 / 1,667 against 468 / 1,029, message p99 515 against 229. Grants stay |

I had hoped that a delay target would make the grants and the radio's estimate unnecessary. It cannot: a flow that joins a
shared queue takes that queue for its baseline, so the newest flow wins, which is the opposite of oldest first.

| | Before | After |
|---|---|---|
| Small | 269 / 542 | 263 / 498 |
| Single | 473 / 1,152 | 460 / 1,126 |
| A crowd of 200 | 349 / 584 | 357 / 603 |
| Air: on time; breaks | 78.0%; 664 | 80.1%; 175 |
| One channel, 1 to 12 flows: share of the airtime in payload | At least 0.65 | 0.75 to 0.86 |
| ns-3, seed 1, 1 job/s: median (TCP 256) | 351 | 252 |

## What went wrong on the way

| Symptom | Cause | Change |
|---|---|---|
| Small lost 5 ms at the median | Every link kept its target queue, also where the hint was right, and each retransmission waited in it twice | Only a probe passes the capacity and the hint |
| A flow stayed at 4.7 Mbit/s under a grant of 15 | Recovery used the slow probe | Below the capacity, the rate grows by a quarter per sample |
| Message paths fell from 20 to 1 Mbit/s while nearly idle | Drops were sent minus acknowledged bytes, and so included second copies | Lost segments are counted directly |
| A radio fell to 0.2 Mbit/s after a step in delay | A stalled flow still claims its rate | A queue must be served at a steady rate, and one sample without drops can only halve the rate |
| Twelve flows: message median up to 5.8 s | One retried frame raised the base round trip, and the next flow sent 100 ms of data at once | A rise needs two packets, and no other link's queue |
| The round trip became negative, and the parity coder panicked | A correction from beacons was applied twice | Fixed, with a property test |
| Urgent datagrams took up to 6.5 s in a flood by six senders | The drop-tail queue became every sender's baseline, and its drops looked like 60% radio loss | See below |

For the flood, capping the loss that is ascribed to the radio still left 1.5 to 2.9 s, and the old separate timer for urgent repeats
0.5 to 6.5 s. Putting a message backlog under the grants gave 0.21 to 0.34 s on eight seeds. Without the repeat timer, 19 of 20 seeds
gave 0.14 to 0.55 s, and one 1.04 s, when the flood's first burst broke the link twice. The timer is deleted.

## The rate from the signal

On rough radios, the slowest uploads ran on links that were reported at 14 to 16 Mbit/s and carried 5. Measured capacities are now
averaged by signal margin, and pooled through the beacons like the predictor's other parameters. Only the ratio to a strong link is
used: an absolute rate that was learned in a bad spell would make admission refuse the jobs that could correct it.

## Each heuristic switched off

| Off | Small, seed 11 | Single, seeds 11 and 12 | Rough, seed 11 | Verdict |
|---|---|---|---|---|
| Nothing | 264 / 459 | 458 / 1,017; 451 / 993 | 372 / 1,387 | |
| The rate from the signal | | | 408 / 1,604 | Kept |
| Parity | 264 / 451 | 454 / 957; 462 / 1,040 | 383 / 1,493 | Kept for long round trips |
| The early grant before a flow ends | 264 / 451 | 487 / 1,035; 468 / 1,075 | 371 / 1,398 | Kept |
| Rarer statuses on a busy link | 263 / 467 | 461 / 1,119; 464 / 1,124 | | Kept |
| The equal split of a link's two directions | 264 / 481 | 458 / 990; 472 / 1,039 | 383 / 1,584 | Kept |
| The start window | 264 / 424 | 454 / 1,063; 464 / 1,025 | 370 / 1,188 | Kept: without it, eight simultaneous uploads overflow the radio on 10 of 12 seeds |
| The margin for late answers | 263 / 449 | 447 / 981; 472 / 1,023 | 375 / 1,218 | Kept: it is for busy hosts, which these runs lack |
| Pausing streams for an earlier deadline | Identical | 458 / 1,005; identical | | Kept: these runs have only one deadline |
| The modelled queue of a radio | 262 / 439 | 450 / 975; 472 / 1,053 | 370 / 1,253 | Deleted |
| Charging received messages to the sender's airtime | Identical | Identical | | Deleted |

The packages did not shrink. The survey, the monitor, the background class and the rate from the signal added more than this removed.

## The loosened tests

| Test | Restored | What it took |
|---|---|---|
| A break is detected in 100 ms after 0.1 s of rest; 20 stalls give exactly 20 or 1 breaks | Yes | A link's own queue no longer lengthens the probes or the margin for late answers |
| An idle link ends within 0.4, 0.8 and 2.5 s | Yes | A link with under 4% loss is probed after two missed beacons, which added 35% to the probes on small. The test that expiry sends no packet now uses a lossy link |
| Goodput 0.70 and median 60 ms on one channel; 0.80 of the capacity; the round trip within 12 ms | Yes | The changes above. See also "Other seeds" |
| Four missed beacons halve the survival | Yes | My first fix, a higher prior for a break while the parameters are uncertain, took the error after boot from 4 to 23 points. Assuming edge loss only for up to three missed beacons leaves it at 4 |

The test of messages against bulk now expects a fifth instead of half, because the share was changed on purpose.

## Other seeds

The restored tests passed on their own seed, but 21 of 32 seeds failed at least one test. Most failures were feedback loops.

| Test | Failing seeds | Cause | Change |
|---|---|---|---|
| A change of rate or delay | 12 of 32, now 4 of 24 | At 100 ms, jitter alone raised the base round trip. That widened the jitter allowance until it hid the queue, whose drops then counted as radio loss, up to 50% | A rise must exceed the jitter |
| Eight uploads into one radio | 3 of 32, now 1 of 24 | A queue that stood for 1.4 s became every neighbor's baseline | The baseline lasts four times as long while flows compete |
| Urgent datagrams in a flood | 2 of 32, now none | Message flows resumed after a break at 20 Mbit/s | They obey the start window |
| Twelve flows on one channel | 7 of 32, now 6 of 48 | A drone gets one station's share of the frames, so up to 90 acknowledgements queued there. New flows took that for a 400 ms path, and sent 100 packets at once | After congestion, a flow starts with 8 packets |

For the last row I first tried to send fewer small frames. Rarer acknowledgements gave 6 to 12 failures in 32, and coalesced messages 18.
The small start window after any long delay gave none in 48, but refused jobs when the delay really rose. Applying it once a flow's share
had fallen to half cost 60 ms of job p99 on 40 ms links. It now needs a fall to a fifth, which gives up most of the gain.

The transfer tests pass on 24 other seeds. Two statistical tests of the predictor miss their tolerance on 3 and 5 of them; the
outage rate is then 22 to 32% too high.

## Rough and single radios

These runs have 25 drones at the reference density and about 1,750 jobs. The rough ones spend two thirds of their time in a spell of long delay.

| Change | Effect | Verdict |
|---|---|---|
| No bids over a round trip above 60 ms | Rough: jobs over 900 ms fell from 197 to 123 on two seeds | Kept |
| Jitter no longer restarts the test that tells a longer delay from a radio's queue, which took one radio from 60 to 3 Mbit/s. Measured together with it: a stream asks for missing chunks after two round trips and 100 ms | Rough: jobs over 1.2 s in the 4 s after the step fell from 5.6 to 2.9% | Kept |
| A gentler drain, a larger start window, or no sample from before a flow | Within the noise at 40 ms | Dropped |
| Half of a narrow mesh radio is shared equally | Single: p99 976 and 1,034 became 970 and 923, at the same median | Kept |
| The same on the access radio too; nine tenths of both | 951 and 947 at a median 15 ms higher; 1,154 and 1,003 | Dropped |
| A low rate of messages without a grant does not lower the capacity | Five senders of 48 KB to one handheld, mean of six seeds: goodput 0.71 became 0.76 of the link | Kept |
| Grants for message backlogs from 16 KB instead | 0.65 | Dropped |

I had expected the rough tail to be the window's fault, and spent the first attempts there. A whole round trip of bids mattered more.
What remains is mostly a camera whose best link carries 5 Mbit/s, and blockages.

The final code, on 50 drones at the reference density and three new seeds, gave these job p99s. Rough, 120 s: 1,036, 1,441 and 1,145 ms, with at least 99.45% on time.
Single, 40 s: 904 ms, none (99.0% on time) and 941 ms. On the second seed, 0.3 and 0.5% of the jobs had no coverage.
