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

Two of the 100 seeds still fail, 18025 and 18083. Both have more `upload_timeout` refusals after the overload than their control runs, which also miss jobs; I did not trace that.
The lowest goodput is now 89% of the best instead of 60%. Of the seeds in `go test`, seed 3 has the least margin: 86 to 93% in 12 runs, against the limit of 85%. Its messages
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
