# Admitting a job on its progress

**Problem.** A job was admitted as soon as two drones had stored it. On a starved processor its estimate was wrong by a factor of up to 30, and up
to 7.4% of the admitted jobs failed.

**Choice.** A plan only lets a job upload. A job that is behind its plan stays refusable until just before the refusal timeout, and is then
judged on fresh forecasts ([architecture](../docs/architecture.md#admission)).

One function now judges both stored jobs and unfinished uploads. Before the last forecast its weights are high, because a job that stays pending loses nothing.
At the last forecast they are low, because a refusal then wastes the upload.

The same change forecasts a copy that waits behind another as a bounded wait. Feasible large jobs had been refused after their uploads began. It also deleted the correction by past errors,
which [an earlier ablation](one-admission-rule.md) had kept, the link efficiency, the terms for bulky inputs and the comparison policy `load`.

**Cost.** A started job stays refusable for 1.6 s, so one stall can delay many refusals at once. Two field trials stop all processes during a surge to check that.

## An unfinished upload on a shared channel

| Option | Seeds on which `TestOverloadedSharedChannelCarriesAdmittedJobs` or `TestLongDeadlinesDoNotLowerTheGoodputOfAnOverload` fails |
|---|---|
| One query, a decision at its answer, and the slip counted four times | 4 of 8 |
| A second query, and the decision in the last turn | 3 of 28 |
| The same, and the handheld extrapolates the rate of both its uploads | 4 of 28 |
| **The same, with the slip counted once** | 0 of 20 |

## Later corrections

No figures were recorded for these.

| Symptom | Cause | Change |
|---|---|---|
| Admitted jobs still failed on a starved core | They were accepted in the first half second of a load, before the sustained lag had risen | The current lag, or a scan that takes longer than its estimate, keeps a job pending |
| On a congested link, jobs were admitted on an old forecast | The long round trip made the only query early | A second query, and the decision in the last turn |
| In a crowd, uploads were refused that would have finished | A stricter last forecast for crowds, which an earlier correction had added | It is removed. The drones count a wait for a radio up to a fifth longer instead, so they admit a shorter queue and refuse before the upload |
| A refusal gave the wrong reason | A round that still awaited its bids replaced the reason of the previous round | The previous reason stays until the bids are in |
| On a slow processor, jobs were refused without a second round | A burst of a few jobs lasts about a second, and passed for a lasting lag | Averaging the lag over 1.5 s instead of 0.5 s was tried and dropped; see below |
| On shared cores, drones refused jobs for which the cores had time | The lag made inputs overdue, and that delay was counted again as a wait for a radio | Eight turns of lag are subtracted from the overdue time |

The handheld also corrects the estimate of an otherwise idle link by its upload's progress. It does not where a queue of other uploads explains the slow progress, except on a shared channel, where that queue stays.

## A copy that has not started

Six drones with 1 Mbit/s mesh links were offered 5 jobs/s with deadlines of 10 s, which is the load of `TestSlowCopiesAreNotPlannedToOverlap`. On 60 fresh seeds, 7 of 1,606 admitted jobs failed.
All seven had the same last forecast as their plan, 3.3 to 4.9 s, so their second copy had made almost no progress. A healthy job's forecast had fallen by about a second.

The last forecast expected 0.4 times the slip as a further wait. That factor suits a 3 s deadline, where about 0.4 times the elapsed time is left, and is far too low for a transfer that has only begun.

| Option | Result |
|---|---|
| Scale the slip by the forecast's remaining time | Not built. On a link whose rate is not yet known, the slip is the plan's error, and feasible jobs would be refused |
| The lost share of the time since the start recurs in the planned remainder | 0 of 3,899 admitted jobs fail on 150 seeds, which include those 60. It refuses on 0.5 s of evidence, and `TestAdmittedLongUploadIsNeverRefused` fails |
| **The lost share of the refusal timeout recurs** | 0 of 3,944 fail, and 26.3 succeed in a run instead of 26.7 |

On one constantly overloaded shared channel, none of 7,156 admitted jobs failed on the same 150 seeds.

## Goodput on shared cores

Of 112 fresh overload trials, 4 or 5 fail, and about half of those are swarms that share a core or less. Trial 25 is of that kind. Its goodput lies between 65 and 82 jobs/s after almost any change, against a limit of 70.
One seed therefore says nothing about a change, so these were compared on the 32 trials with shared or slow cores among 85.

| Change | Mean goodput in the overload | Refusals after an upload |
|---|---|---|
| None: the lag that refuses at once is averaged over 1.5 s | 1 | 191 |
| No new split while the lag exceeds 15 ms | 1.003 | 171 |
| No hand-over then | 0.994 | 202 |
| No redundant packets then | 1.012 | 186 |
| **The lag is averaged over 0.5 s again** | 1.007 | 146 |

I expected splits and hand-overs to cost much, because half of the jobs in trial 25 are split and a third are handed over. No change gains more than the noise, so none was added.
