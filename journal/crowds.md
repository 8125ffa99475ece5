# A crowd of 400 under a few drones

**Problem.** `wifi-faults.yaml` had 89.9% of its jobs on time. The crowd offers a sixth of them, 33 a second, and had only 55%. An earlier study with 25 drones had 95%, because its channels between drones were idle.

The runs are `swarmnet simulate scenarios/wifi-faults.yaml --seed 9601`. A throwaway trace charged each drone's waiting time to its cause. The crowd's share varies by up to 8 points between similar builds, because it depends on the channels that the drones happen to choose.

## Four limits, one behind the other

Without the events, for 14 or 22 s:

| Step | The crowd on time | The others | What then limited the nearest drone |
|---|---|---|---|
| Before | 76% | 99.4% | The backoff, 60% of the time. The six nearest drones were three pairs, each on one channel |
| One drone of such a pair leaves the channel | 76% | 99.3% | The throttle, 60% of the time |
| The same without any throttle, as a bound | 89% | 99.3% | |
| The throttle's interval is divided by the cell's weight | 73% | 98.9% | The throttle. Its level rose from 1.7 to 2.3, and undid the change |
| So is its step for a late copy | 83% | 98.9% | |
| That throttle without the change of channel | 72% | 99.3% | The backoff |
| Handhelds count a full cell as less bad | 76% | 99.6% | The backoff, and late copies |
| The backoff is halved, and ignores the cell's own frames | 86% | 99.8% | |

The *weight* is the number of handhelds over 25, and at least 1. The landed backoff is divided by it, and ignores only the drone's own frames. Ignoring twice that time took the test with 24 hidden senders from 82 jobs to 63.

A drone scans five jobs a second, so the crowd needs seven processors, and the nearest drone sent most copies about 1 km. It contended for the third channel as rarely as a drone with a fifth of its jobs.
With the events, for 42 s:

| The copies' contention window | The crowd before the storm | The crowd in all | The others | All | Messages delivered by the end |
|---|---|---|---|---|---|
| As on any drone | 66% | 52% | 97.6% | 90.3% | 68% |
| Divided by the weight, at most by 4 | 91% | 73% | 96.2% | 92.6% | 59% |

[A priority by age](copy-priority.md) has since replaced that rule. The crowd's further copies take airtime from messages and from the others. `wifi.yaml` at 270 jobs and 4,000 messages a second had 98.7% with it and 98.2% without (seed 9602, 14 s).

After the crash of a crowd's drone, its handhelds had a link again in 1.2 s, and then corrected their choices all at once. They now spread that over 60 ms for each handheld of the lost drone.

## Not adopted

| Option | Result |
|---|---|
| No rate limit for overhearing in the crowd, with faster rate masks | 75% against 76% |
| Late uploads do not raise the throttle | 76% against 73%, with other changes; within the noise |
| The cost of a copy's distance is divided by the weight; by the weight less 1 (seed 9602, 42 s, with the events) | All jobs: 95.7%; 93.6%, against 94.4%. Two so similar rules differ by more than either gains, so one seed cannot decide it |
| A cheaper upload airtime in the choice of a rate for overhearing: 1.5 instead of 6 | `wifi-incompressible.yaml` 91.6% against 88.6% |
| That weight as the inverse square of the free share, about 2 | `wifi.yaml` at its whole load 94.4% against 96.2%, although 47% were overheard instead of 41% |

## What stands in the way

| Limit | Measurement |
|---|---|
| The link storm | In the 12 s after it, the throttle refuses two thirds of the crowd's jobs and 12% of the others. At other times the others have about 99.6% |
| Processors | Since [long copies cost more](long-copies.md), the crowd's jobs stay on three drones, whose queues reach 1.4 s. At 1c9bb228 (seed 9602, 42 s) 94.4% of all jobs were on time: 78.5% of the crowd's and 97.6% of the others. Before the storm, nearly all of the crowd's refusals came after the upload |
| Distance | After a minute the nearest drones have flown to 1 km, where an upload gets 9 Mbit/s, and those beyond 1.5 km get 4. The crowd needs 28 Mbit/s. A drone that stays above it would remove this |
| Changes of channel | Two drones can choose the same channel from the same outdated table, and then stay for 10 s. One admitted job in 7,500 missed its deadline, on a drone that changed its channel |

At its whole load, `wifi-incompressible.yaml` is limited by the copies. Its worst drones wait for an upload or a backoff under 5% of the time. Two thirds of its refusals are the throttle's, because it needs 26 MB/s of copies where `wifi.yaml` needs 17.
At 65 jobs a second the copies fit, and 98.3% were on time (405b8294, seed 9602, 20 s). The rest were uploads of 400 KB over 10 to 14 dB or beside another upload, and the jobs behind them.
