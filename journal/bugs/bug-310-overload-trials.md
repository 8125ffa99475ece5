# Jobs lost their goodput in an overload

**Found by** the overload trials. 8 of the seeds 18000 to 18099 failed, and unrelated changes made seeds 13, 17 and 25 and the message flood of `go test` fail in turn.

To see a margin, I repeated each run with slightly different delays or rates. The figures are in virtual time.

| Seeds | Cause | Fix | Effect |
|---|---|---|---|
| 18075, 18080, 18008 | The throttle of ordinary messages never looked at the mesh radio | While a drone sheds job offers, submissions get 5% of either saturated radio | On 18075, 96 jobs/s rose to 152. Without the extra messages it has 170 |
| 13, 18011, 18056 | Messages stayed just below their 10% of the access radio, so they were never slowed | The same, and their headers count | On 13, 24.4 jobs/s rose to 26.4 |
| 17, 18001 | When the lag ended, all senders released their backlogs, up to 1,723 messages in 250 ms, and jobs were shed again | After a long lag, the rate doubles only every 8 s | On 17, 3 to 7 misses after the overload fell to 0 |
| 25 | Under lag, drones declined 231 starts in 5 s, whose uploads had already begun | Such an upload waits for the drone's confirmation | The mean of 12 runs rose from 73 to 82 jobs/s |
| The flood | A radio counted as saturated only during an upload. In each gap, the backlogs filled its queue | It counts as saturated for 2 s longer | The slowest mayday of 18 seeds fell from 1.52 to 0.46 s |

Two of the 100 seeds still failed, 18025 and 18083; see [below](#narrow-radios-without-a-configured-limit).
The lowest goodput was then 89% of the best instead of 60%. Of the seeds in `go test`, seed 3 had the least margin: 86 to 93% in 12 runs, against the limit of 85%. Its messages
are within their guaranteed share, and take about half of what it loses.

| Wrong guess | Result |
|---|---|
| Refusing after one round of offers, or shedding more offers | No gain on seeds 3 and 25 |
| A wider spread of the lag factor, against the oscillation of seed 25 | 2% |
| A more lenient second check at the start of an upload | 3% on seed 25, and nothing on top of the fix |
| No second copies of job signals from an overloaded drone | No gain on seed 3 |
| A lag threshold of 20 ms for messages that have waited | Misses remained on all three seeds that I tried |

**Cost.** When jobs and messages are both overloaded several times, ordinary messages now wait on their senders' disks. Their p99 rises from 0.1 s to about 15 s on seeds 13 and 18075, to 50 s
in the minute of overload of 18011, and from 30 to 40 s on seed 17. Urgent messages and bursts of up to four are not slowed. On `small-host.yaml` with one core and its normal load, seeds 11 and 12,
the message p99 went from 591 and 411 ms to 608 and 453 ms, and the share of jobs on time from 85.5 and 87.7% to 85.5 and 86.5%. I did not measure `surge.yaml`.

**Tests.** `overload.TestRandomOverloadTrials` now includes seed 18075, which fails without the fix. `message.TestThrottleSpansTheGapBetweenTwoUploads` and
`TestThrottleEndsGraduallyOnlyAfterALongLag` cover the two releases. No limit or seed was changed.

## Narrow radios without a configured limit

Seed 18025 passed again after unrelated changes. In 18083, the refusals were spread over the 50 s after the overload, so the swarm did not recover late at all. Drones planned uploads at 0.2 s
that took 0.6 s, and queued three of them. The link layer's estimate of a radio returns to its hint within seconds, so that it probes. A drone now also measures how fast uploads
arrive, and predicts its backlog from the fastest rate of the last minute, once two handhelds have uploaded at the same time.

In seed 3, frequent requesters left room for two standard uploads, which no neighbor used. They now leave room for one of their own, and for two only after a neighbor's job was declined.

Each figure is the mean of six or eight runs with slightly different loss.

| Option | 18083: on time after the overload | 3: jobs/s in the overload; the limit was 33.4 |
|---|---|---|
| Before | 90.2% in the trial itself | 35.1 (34.3 to 35.9) |
| The smaller reserve | 94.0% (90.6 to 96.3) | 35.5 |
| The measured rate | | 35.2 |
| **Both** | 98.4% (97.5 to 99.6) | 36.2 (35.5 to 36.9) |
| Both, and a link raises its radio's estimate only by delivered bytes | 98.1% | 35.3 |
| No reserve at all | | 37.1, but without room for one upload the test of a neighbor's jobs fails |
| At most 80% of the offers are shed | | 35.0 |

**Cost.** Beside 4 or 24 saturating cameras, 119 of a neighbor's 120 jobs succeeded instead of all. `TestRandomOverloadTrials` now includes seed 18083, which fails without the fix.

**What remains.** With later changes of the link layer, seed 3 has 35.9 jobs/s, or 88% of its best. Its perturbed runs have 34.3 to 36.5 against a limit of 34.9, so another change can still fail it.
Uploads that do not wait for the confirmation gave 34.9, no correction for overdue inputs 35.5, shedding the first offer too 36.1, and no weight for the upload pressure 36.3, against 35.8. I kept none.

Of the seeds 18000 to 18039, only 18010 then failed: three jobs were refused where two may be. They met 60 ms of lag about 20 s after the overload, while the throttled messages were still draining.

## A third attempt, which changed nothing

At commits fff40d5 and b52e583, 2 of the seeds 18000 to 18099 fail, both on recovery. 18010 passes again after unrelated changes. The traces and experiments below are from fff40d5.

| Seed | Result | Trace |
|---|---|---|
| 18001 | Fails: 146 of 149 jobs on time afterwards | The backlog drains at 250 to 400 messages/s for 18 s, against 57 normally, on 0.77 shared cores. The mean lag reaches 28 ms instead of 7, and the refusals fall in that time. The throttle reacts only from 40 ms, where jobs are already shed |
| 18011 | Fails: 236 of 241 | A gap of over 2 s between uploads ends the radio's throttle at once. One drone then takes 294 messages/s instead of 110, and four of the five misses follow within 6 s |
| 3, 18011, 18056 | 90, 88 and 87% of the best goodput | Messages at about their guaranteed share of the access radio cost 9, 19 and 19% of the goodput that the run has without the extra messages |
| 18075 | 91% | The submissions oscillate between 470 and 1,420 a second, and the jobs between 74 and 164. I did not isolate the cause |
| 18083 | One miss afterwards, where three may be | Not traced again |

Few random seeds build a backlog of messages. To judge changes, I therefore selected untuned seeds from 41000 on by their drawn parameters: overloaded messages, the highest
number of messages per job, and either a narrow access radio (the first 24) or slow or shared cores (the first 24, or 36). 8 of the 48 fail:

- 41125, 41325, 41355, 41415, 41466 and 41715 have narrow access radios and keep 77 to 84% of their best goodput. Without the extra messages, all six exceed 85%.
  Submissions are guaranteed 5% of the radio and take about four times that with their deliveries and receipts, while the trial allows a loss of 15%.
  A fix probably needs less airtime per message; a stricter throttle would break the guarantee.
- 41176 (goodput) and 41236 (recovery) have shared cores. I did not trace them.

| Change | On the traced seeds, three to seven runs each with slightly different loss | On untuned seeds |
|---|---|---|
| A throttled sender submits batches of four | 2 to 5% more goodput on 18011, 18056 and 18075, and 2% less on 3 | 6 of 48 fail instead of 8, one of them new. Narrow radios gain 0.8 points. The drone's virtual queue runs empty between batches, so the test of the guaranteed rate fails; in a second version, a lone sender got 24 of its 50 messages/s |
| Lag restores the throttle 50 times faster for messages that have waited 1 s | 9 misses instead of 17 in seven runs of 18001 | 2 of 36 fail, as before. The mean of the message p99 rises from 22 to 29 s |
| The throttle tightens from 10 ms of lag for such messages | 8 misses instead of 17 | Not run: a node that always lags by 15 ms might never drain its backlog |
| The radio's throttle ends with a half-life of 8 s for such messages | 4 misses instead of 11 in five runs of 18011, and no effect on 18056 | Not run: none of the 24 narrow radios fails on recovery, so they could not confirm it |
| The same, and their headers count | At most 2.5% more goodput | Not run |
| The limit of a shedding drone lasts longer, or applies to idle radios too | No clear gain | Not run |
| Uploads are planned at their mean rate instead of the fastest | 1 to 2% more on 18011 and 18056, and 1% less on 3 and 18091 | Not run |
| No second copies of any packet, and a frequent requester's first offer is shed too | 2% more on 3 and 5% on 18091 | Not run: urgent messages need their copies |

I kept none, because none was clearly better on untuned seeds.

Seeds 18001 and 18011 later passed after unrelated changes, so the fault is not fixed. Seed 52042 is now its known-issue test, and 18011 is in `TestRandomOverloadTrials`.
