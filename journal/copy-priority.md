# A priority for late second copies

**Problem.** At its whole load, `wifi.yaml` refused 1.4 to 3.5% of its jobs, while the others had a p99 of 1.4 s. [The time budget](time-budget.md) blamed the capacity of the two wide channels.

The runs are `swarmnet simulate scenarios/wifi.yaml --set drain_s=3`, for 25 s unless stated. Two builds that differ only in their timing can be 0.5 points apart on one seed, because a few cells decide the result.
A throwaway trace charged each start's wait to its cause, and logged each frame of bulk.

## Why jobs were refused

Seed 12002, 30 s, at a851817e: 312 of 8,865 jobs.

| Longest stage | Jobs |
|---|---|
| No grant, or a late one, because of the throttle | 171 |
| The same because a copy had waited for 0.5 s | 77 |
| The second copy | 24 |
| The upload, or the wait behind another | 23 |
| Other | 17 |

Four drones refused 62% of them. The worst two had several jobs a second, and their nearest neighbor 650 to 950 m away. Their uploads took 50 ms and their copies 0.5 to 1.5 s, while a typical copy ends long before its scan.
**The channel was not full. It was divided equally,** by one contention window of 255 slots. The throttle then slowed the drones that got the least.

The report's `findings` line suggests that jobs with people are refused more often. They are not: its denominator has every failed job that asked for a report, but a successful one only if it found somebody.
In `wifi-faults.yaml`, 33 of the about 360 jobs that asked were refused, against 8% of all.

## What each change gains

| Step | Seed 12002 | Seed 12003 | Messages delivered a second, seed 12003 |
|---|---|---|---|
| a851817e | 96.95% | | |
| The window halves for each 0.2 s of the oldest waiting job's age | 99.41% | 97.73% | 4,041 |
| The same without any throttle, as a bound | 99.75% | | |
| The throttle starts at 60% busy instead of 40%, and applies at most the neighbors' mean. A report of storage is urgent near the refusal | | 98.77% | 3,903 |
| A placed job is refused after 1.78 s instead of 1.6 s | | 99.00% | 3,814 |

The priority replaces the narrower window above a crowd. At 250 jobs and 4,167 messages a second (seed 12001, 30 s), it changed neither the jobs (99.63 to 99.75%) nor the messages' median (1.32 to 1.35 s).

The later refusal uses time that clients already waited: the service gives a job that is on disk until 1.8 s. The simulator's client did not, and now does. A slow disk or event loop shortens the extension to nothing.

| `wifi-faults.yaml`, seed 12001, the first 44 or 50 s | On time | Refused behind a stale copy | Failed, refused at the plan, or refused although stored |
|---|---|---|---|
| a851817e | 92.1% | 130 | 37 |
| The priority | 92.0% | 238 | 65 |
| And [cancelled chunks](bugs/bug-675-refused-upload-keeps-sending.md) | 93.9% | 27 | 42 |
| And the throttle and the later refusal | 94.9% | 25 | 47 |
| And a run queue costs four times beyond 0.4 s | 95.1% | 37 | 22 |

The fourth row had 95.0% over the whole 90 s, against 92.2% at a851817e. Seven of its admitted jobs failed, against one. The six that I traced had waited in the queue of a drone that was killed. Hence the last row, which had two in place of those six.

## The throttle beside a third radio

Runs of 60 s on new seeds then had only 98.4, 98.8 and 98.9% (12006 to 12008). On the last, four drones in the middle were throttled to a job in 1 to 4 s for most of the run. Their copies were late however few they sent.
A copy now counts as late 0.2 s later, and the interval is at most eight airtimes.

| Run | Before | After |
|---|---|---|
| Seed 12008, the first 30 s | 98.58% | 99.44% |
| Seed 12007, 60 s | 98.75% | 98.95% |
| 550 jobs and 3,000 messages a second, 15 s: jobs; messages delivered; slowest mayday | 83.6%; 45%; 79 ms | 82.7%; 34%; 153 ms |

On `wifi-two-radio.yaml` at 400 jobs and 1,000 messages a second (14 s), every relaxation cost something and gained nothing. At its own load, it had 98.4% with the first one and 98.6% at a851817e. So a drone without a third radio keeps the old throttle.

| Two radios | Jobs on time | Messages delivered | Slowest of four maydays |
|---|---|---|---|
| The old throttle | 69.7% | 50% | 85 ms |
| From 60% busy, by the neighbors' mean | 68.2% | 44% | 133 ms |
| And at most eight airtimes | 68.6% | 31% | 980 ms |

## The result, and its cost

| `wifi.yaml`, 60 s, at about bc279110 | Jobs on time | Job p99 | Messages delivered a second | Urgent p99 | Mayday p99: post; all hands |
|---|---|---|---|---|---|
| Seed 12009 without the priority and with the old throttle | 97.91% | | 5,054 | 1.1 s | 0.56; 1.0 s |
| Seed 12009 | 99.74% | 1.3 s | 4,664 | 1.6 s | 1.2; 1.2 s |
| Seed 12010 | 99.39% | 1.5 s | 4,090 | 1.5 s | 0.17; 0.22 s |
| Seed 12011 | 99.43% | 1.4 s | 4,706 | 1.2 s | 0.61; 1.2 s |
| `wifi-faults.yaml`, seed 12012, 90 s | 97.64% | | 3,921 | 0.69 s | 0.31; 0.45 s |

The deliveries count each recipient. Beyond the messages' capacity, the jobs that are no longer refused take about 8% from them. A mayday's p99 is the slowest of about 37, so one pair of runs does not show whether that changes.

## What failed

*Slow uploads* are those over 0.6 s. Seed 12003 has 68 to 76 of 4,460 in its first 15 s.

| Option | Result |
|---|---|
| An upload that has lasted 0.2 s gets a window of at most 63 slots | 115 slow uploads. They had been on the air for only 24% of their time, and in a backoff after four or more failures for 50%. My guess that this was waste was wrong |
| No MCS 0 during an upload from 10 dB of SNR | 93 slow uploads |
| A second upload may begin beside one that has had under 5 Mbit/s for 0.15 s | 98.68% against 98.77%: 19 fewer jobs were refused behind an upload, and 10 more during their own |
| The backoff of a crowd's drone ignores most of the busy share | 95.1% of `wifi-faults.yaml`, against 94.9% without it and with the later refusal |
| A drone with three slow uploads in a few seconds changes its access channel | By distances, its own channel was nearly always the best: no change on seed 12003, and nine on 12006, which had 98.07% against 97.94%. By the advertised busy shares, none changed on seed 12003 |
| No copies over the access channel beside a third radio | A third fewer slow uploads on three seeds, but more late copies and no more jobs. On two seeds the messages fell by 5 to 10% |
| A throttle of at most twice the copy's airtime | At 550 jobs a second, 75.6% on time instead of 83.6%, and 43% fewer messages. So the throttle stays |

Aborting a hopeless upload was not built. In the crowd, refused uploads take 29% of the time of all uploads, but the driver usually has the whole input by then, and [cannot return it](bugs/bug-675-refused-upload-keeps-sending.md).

## What stands in the way

- **Access channels.** On seed 12006, half of the refusals were on one channel, whose cells did not sense each other. On seed 12003, the worst cell's frames lost 19% of their packets alone, and 50% in all. The seven channels that a drone can enter in flight had no room nearby.
- **The crowd of `wifi-faults.yaml`.** Of the 891 jobs of seed 12001 that were not on time in 90 s, 630 were refused during an upload or behind one. The crowd is then 0.9 to 1.8 km from its drones. With 25 drones, the same crowd has 99.6% on time.
- **The last 15 s of seed 12007.** Many drones' copies are late at once, with either throttle, and urgent messages take 4.8 s. I did not find the cause.
