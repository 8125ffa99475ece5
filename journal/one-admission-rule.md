# One admission rule

**Problem.** Admission had about 21 separate checks, several of them for one scenario, and admitted jobs still failed on saturated processors,
narrow links and shared channels. A drone saw only its own radio, so `shared-air.yaml` carried 7 jobs/s in its surge and broke P4 on every seed.

**Choice.** A job's service time plus its weighted waits must fit its deadline ([architecture](../docs/architecture.md#admission)). Everything else
only supplies a wait to that rule. On a shared channel, the handheld also listens before it uploads.

All figures are from the simulator unless they say otherwise. A cell gives **succeeded / failed / refused after an upload began**, summed over
the seeds. A few failures, or 2% of the successes, are noise. Each table has its own baseline, because other layers changed meanwhile.

| Load | Swarm | Offered | Seeds |
|---|---|---|---|
| Crowd | 8 drones with 18 Mbit/s access radios, 150 handhelds, 1.5 cores in all | 60 jobs/s for 14 s | 3 |
| Air | `shared-air.yaml` | 8.5 jobs/s for 14 s, then 24 for 10 s | 4 |
| Narrow | 5 drones, 1 Mbit/s mesh links, 2 Mbit/s radios | 5 jobs/s for 30 s, deadline 10 s | 4 |
| Narrow air | 8 drones on two 4 Mbit/s channels | 4 jobs/s for 30 s, deadline 10 s | 4 |
| Tiny | 5 drones with 1 Mbit/s mesh radios | 250 jobs/s of 10 KB for 12 s, deadline 12 s | 3 |
| Cores | Overload trial 17, with 0.62 cores in all | Almost five times the capacity for 28 s | 2 |

## Each heuristic switched off

| Switched off | Load | With it | Without it | Decision |
|---|---|---|---|---|
| Listening before an upload | Air | 1,054 / 2 / 54 | 852 / 26 / 307 | Kept |
| Gaps in an upload, and both copies at once | Air | The same | 1,013 / 8 / 128 | Kept |
| Only both copies at once, on different channels | Air | The same | 1,020 / 2 / 96 | Kept |
| The cost of a mesh copy on the handhelds' channel | Air | The same | 992 / 4 / 67 | Kept |
| A drone's prediction of the channel's wait from its busy share | Air | The same | 1,073 / 0 / 39 | Deleted |
| | Narrow air | 107 / 4 / 6 | 115 / 0 / 20 | |
| Ranking drones by how long their channel has been busy | Air | 1,054 / 2 / 54 | 1,041 / 1 / 55 | Deleted |
| Queued transfers count 25% longer | Air | The same | 1,053 / 6 / 63 | Kept, on weak evidence |
| | Crowd | 1,200 / 0 / 2 | 1,189 / 0 / 8 | |
| Correction by the drone's recent prediction errors | Crowd | The same | 1,195 / 0 / 15 | Kept |
| Holding the bytes until the drone confirms the start | Crowd | The same | 1,180 / 0 / 4 | Kept; it gained the same where scans were the limit |
| Shedding offers at the handheld | Crowd | The same | 1,157 / 0 / 4 | Kept |
| The lag of event loops | Crowd | The same | 1,196 / 0 / 10 | Kept |
| | Cores | 767 / 0 / 24 | 777 / 3 / 57 | |
| The measured delay of overdue inputs | Tiny | 3,408 / 0 / 298 | 2,820 / 4 / 1,717 | Kept; it changed nothing on four other loads |
| Whole backlogs for transfers that outlast the refusal | Narrow | 68 / 2 / 8 | 71 / 25 / 8 | Kept |
| The discount on a handheld's own queue | Narrow | The same | 74 / 0 / 8 | Kept for single cameras, which these loads lack |
| The last check of a stored job | Crowd, Cores | | No change | Kept; these loads have no sudden slowdown |

The weight of a radio's wait was 3. On a crowd that was limited by its scans, 2.3 gave 1,702 / 0 / 12, 3 gave 1,701 / 0 / 1, and 3.8 gave
1,674 / 0 / 1. On Air, 3.6 gave 1,066 / 1 / 37. It is now 3.5. That has a cost where one upload takes a fifth of the deadline: the swarm of overload trial 7013, with
6 Mbit/s access radios, has 87.6% of 4.5 jobs/s on time, against 90.7% with a weight of 3 and 92.6% in the previous release. With 3.5 and bids before every upload, it has 95%.

## Shared channels

The misses come from starvation. A node between several senders that do not hear each other never finds all of them silent. A drone's mesh carrier
reaches furthest, so a custody confirmation can wait for two seconds while the same drone talks to the handheld.

| Option; Air with 26 s before the surge and 8 s in it | Result | On time before the surge | Jobs/s in it |
|---|---|---|---|
| Strict listening, and gaps in proportion to the channel's utilization | 1,297 / 1 / 89 | 96.6% | 14.8 |
| Young jobs leave larger gaps, so that the oldest goes first | 1,281 / 2 / 83 | 97.0% | 14.2 |
| Listening relaxes with a job's age | 1,127 / 10 / 421 | 96.4% | 9.5 |
| Both copies at once, and gaps that grow with what others use | 1,304 / 5 / 47 | 97.1% | 14.8 |
| **The same with larger gaps and less strict listening** | 1,341 / 2 / 43 | 97.8% | 15.8 |
| Both copies at once, and refusals at 1.85 s | 1,317 / 2 / 54 | 98.1% | 15.0 |

The last row leaves too little of P4's 2 s to a starved handheld. I expected priority by age to matter most, and it never helped. In a constant overload,
letting a job stop yielding after 45% or 36% of its deadline raised the failures from 5 of 2,261 to 10 and 16. Still larger gaps, or a further allowance in the
forecast, left 6 and 5. So about 0.2% of admitted jobs fail in such an overload, all of them admitted on a forecast.

On three fresh seeds, `shared-air.yaml` now has 96.8 to 98.9% on time outside the surge and 13.6 to 15.1 jobs/s in it, and no admitted job failed. The goal of 99% is missed.

The first version was sized for 400 KB and 3 s. Other loads, on 14 drones with two channels, showed that:

| On time | Previous release | First version | Now | Change |
|---|---|---|---|---|
| 60 KB, 2 s | 100% | 93 to 94% | 99.9% | Backoff and gaps scale with the upload's airtime |
| 200 and 600 KB, 5 s | 95% | 81 to 89% | 96.6% | A mesh copy costs extra only as far as handhelds use its channel |
| 1.5 MB, 40 s | 100% | From 82% | 98.5% | A large input may start on a busy channel that is not saturated |

Letting every job with a long deadline start on a busy channel brought the collapse back: one overloaded channel fell from 2.8 to 1.8 jobs/s.

## Narrow links

A copy that takes 4 s is admitted on its plan alone, and 30 of 99 such jobs failed on Narrow. Plans assumed that two 1 Mbit/s links fit into a 2 Mbit/s
radio, but one of the two often stood still for seconds. Such a plan now waits for the whole backlog of each radio: counted once, 10 failed, and counted twice, 2.
Requiring measured forecasts instead left 4, and wasted 61 uploads. Two drones can also choose each other in the same instant, so a forecast now includes
everything that is queued on the link. Between 1 and 10% still failed on Narrow in later runs, and 1 of 142 with a deadline of 40 s. That misses P4's 0.1%.

A large input that paused for an earlier one on its link was forecast from its rate of zero, and 4 of 490 feasible jobs were refused. Such a pause now counts as a bounded wait, and none was. Eight fresh seeds still had 5 refusals after an upload in 1,037 jobs, whose cause I did not trace.

## Fairness

A longer predicted wait for a handheld with other uploads did not protect a neighbor from twelve cameras, because each camera's first upload counted as anyone's.
The handheld now says whether it submits often. Reserving one upload's time was too little. With two, the neighbor was still refused because its
offers were shed with the cameras', so it now asks its best drone in every round. The cameras lose up to 3% of their jobs.

## Messages in the overload trials

Twelve of 100 trials failed, eight of them on recovery. The guess was that an estimate outlived the overload. In the trials that I traced, throttled messages
drained afterwards at 35 ms of lag, where jobs begin to be shed.

| On time after the overload, trials 17 and 7078 | |
|---|---|
| Before | 94.8%, 98.2% |
| The throttle relaxes three times more slowly | 98.1%, 99.0% |
| Jobs are shed later, at the price of more failures | 98.1%, 99.0% |
| **A throttle that has been active for 5 s holds the lag at 15 ms** | 99.8%, 99.2% |

Messages pay for it: on one simulated core, `small-host.yaml` has a message p99 of 24 s instead of 18.

Three trials failed on goodput. In a similar one, messages took a fifth of a full access radio without reaching the throttle's limit. Limiting each sender to 33 messages a second
raised it from 25.0 to 27.3 jobs/s. It also delayed a busy command post by 12 s for no gain, so it now applies only while the drone sheds jobs. Many slow
senders still leave 77 to 81% of the best goodput. A lower limit for all would also hit an ordinary crowd ([message throttle](message-throttle.md)).

## Starved processors

In the field trial `starvation`, the one failure of 125 was admitted half a second after a cold start. No scan had ended yet, and the first took about ten times
their estimate. A large measured slowdown is now squared, so such a drone takes one job at a time. One of the next five trials still lost two jobs, again in its
first second: four jobs were placed on one holder within 0.2 s. The last check of a stored job now counts the slowdown too. Six further trials passed, which is
too few to prove the cure.

With real processes of `small-host.yaml` on one core of a busy host, none of 3,931 admitted jobs failed. Three seeds of 25 s finished 15 to 19 jobs/s at the normal load,
19 to 22 at twice that, and 9 to 22 at five times. Storing the throttled messages and generating the refused images use the same core.

A deadline failure needs a timer and a sync, so a lagging handheld showed it late. It now begins the failure up to a tenth of the deadline early. Showing it without
the sync, like a refusal, would be unsafe: after a crash the job could still collect its result.

## Where the city's capacity goes

`city.yaml` at 850 jobs/s for 9 s, without its faults, carried 710 jobs/s once settled. The access radios are the limit. The bound of 850 jobs/s is out of reach while other traffic takes this much:

| Mean of a drone's 21 Mbit/s | Share |
|---|---|
| Chunks of inputs | 74% |
| Acknowledgements and probes | 4% |
| Messages, offers and results | 4% |
| Beacons of about 800 handhelds | 4% |
| Idle, partly on drones at the edge that few handhelds hear | 14% |

Twelve evenly loaded drones with the same radios were 96% busy, so deeper queues would gain little. After the link layer had thinned its beacons and probes,
and with the other changes of this page, the same run carried 768 jobs/s instead of 723 over its whole length. Refusals after an upload fell from 0.39 to 0.08% of the jobs.
The changes were not measured alone there.

## The rule in detail

[The architecture](../docs/architecture.md#admission) has the outline.

A few uploads over weak links look like a slow radio. When up to three handhelds have kept a radio without a channel survey busy for about 4 s, the drone therefore plans another
handheld's job at the rate of that handheld's link, beside only the bytes that the others would deliver meanwhile. If this *probe* does not raise the total rate by half, the next one waits 5 s and must come from another handheld.

1. When both drones have stored the job, the handheld applies the rule to their forecast. The job's further waits are estimated from the lag, and from the time by which
   it is already behind its plan. A job that keeps to its plan is admitted here.
2. Any other job stays `pending`, as does one whose upload is unfinished. If its result arrives, it is admitted.
3. By 1.5 s after the submission, or sooner on a slow link, the handheld asks both drones for a last forecast. It then applies the rule with lower weights,
   because a refusal would now waste the upload. A long transfer that has stood still for part of its time is expected to do so again.
   A job that is not yet on two drones is admitted only if its transfer is long and still advances, and no drone reports a stalled disk.
4. A job that is not admitted 1.6 s after its submission is `refused`. A client waits at most 0.2 s for the event loop and the disk to record that.
   If the disk has not even stored the job, a crash could erase it. The handheld then discards the job, frees its key, and answers with the HTTP status 429.

The time behind the plan counts four times if a drone shares its processor with other programs, whose load it cannot limit. Among many other uploads, a wait for a radio counts as at most a fifth longer.

A long deadline still limits the wait for a radio, because a longer queue would carry no more jobs. A handheld that keeps submitting more than one job a second leaves room for one upload
in a shared radio's queue, and for two once a neighbor's single job has been declined, so that this job gets in. When a drone refuses most offers, it asks the handhelds to send fewer.
