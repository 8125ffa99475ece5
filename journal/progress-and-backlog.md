# Leases that need progress, and cost little in a long queue

## A stopped scan

**Problem.** The event loop renewed leases whatever the scan process did. In the field trial `stopped_scan`, b029730 fails 6 of 6 jobs at their
20 s deadline beside idle drones. Now 6 of 6 succeed, and each holder names the fault.

| Signal of progress | Verdict |
|---|---|
| Elapsed time against the estimate | Condemns a starved processor, a slow decoder and a long external command alike |
| A heartbeat from the child | The child had niceness 5 then, so a busy drone would look stalled when it can least afford repeated work |
| The kernel's thread states: none has run or is runnable for three polls | Chosen. A starved thread is runnable, and a stopped or deadlocked one is not |

The first two were rejected by reasoning, not built. An external command may sleep while a device works, so only a stopped one counts. A stall counts
half as much as a crash against the job. Until the killed child has died, the drone renews no lease, which covers a child that cannot be killed.

## A backlog of late jobs

**Problem.** Every queued job cost renewals, reports and a walk of the queue for as long as it waited. The table is from the simulator: four drones,
20 handhelds, 400 `allow_late` jobs/s of 20 KB with a deadline of an hour and `compute_factor` 0.2, for 2.5 or 10 s. Each row adds to the one above.
CPU seconds are single runs on a busy host.

| | CPU s, 974 jobs | CPU s, 3,862 jobs | Takeovers | Hand-overs |
|---|---|---|---|---|
| Before | 2.5 | 46.7 | 6 | |
| Renewals up to 10 s apart; offers refused beyond 64 queued jobs | | 17.4 | 17 | 2,505 |
| Only a nearly idle standby claims a job with a far deadline; 2.5 s of grace for a live holder | 1.6 | 12.3 | 1 | 6 |
| The bound also applies to starts; no long interval before the first answer | 1.7 | 6.8 | 0 | 7 |

Three later runs took 1.3 to 2.2 s and 7.8 to 8.3 s. The p99 of the backlog fell from 43.1 to 40.8 s. The same 3,862 jobs without `allow_late` cannot
wait on their handhelds. They have no takeover any more (50 in the second row), but still take 21 to 36 CPU seconds, because an update visits every task.

**Wrong guesses.**

- The takeovers were blamed on the control budget. Most came from a first renewal that overtook its job, after which the holder waited a long interval.
  The last 13 went away when only an answered renewal could start a long interval, and the longest lease was kept below `nonPartnerTimeout`.
- Bounding offers was thought to bound the queue. It reached 922, because a drone with only deferred work advertises itself as idle and gets uploads without offers.
- The bound looked free. With 10 ms jobs, the first version raised the p99 from 5.1 to 10.6 s. With each result releasing the next job, and the
  bound on starts, it is 5.7 s.

## Restored limits and deleted mechanisms

- A drone again starts work for at most 400 ms after a renewal, as `job_rules.py` required at ac29d00. The time until the next renewal is overdue is
  a separate, longer value, and the next two jobs in the queue are renewed early enough to start.
- A copy that waited for its predecessor is again confirmed within 30 ms, because the copies of one tick share a write.
- Grants travel as control traffic.
- The duplicate of a result above 4% loss is deleted. On `variants/third.yaml` with the radios of `rough-radio.yaml` and 8% access loss (25 s, seeds 101 to 103), job
  p50 / p99 were 413 / 1,312, 424 / 1,489 and 430 / 1,195 ms with it, and 410 / 1,358, 427 / 1,315 and 435 / 1,348 ms without.
- Leases and custody ask the link's failure detector whether a partner is alive. Deleting custody's pings of a live neighbor altogether failed two
  existing tests, in which the link works and the partner's datagrams do not arrive. A slow ping therefore stays, as do the pings of a partner behind a relay.

**Crashes.** In the first 32 s of `crash.yaml`, simulated, the slowest of three affected jobs took 580 ms with seed 301 and 1,014 ms with seed 302. In the second,
the standby took over 158 ms after the kill and had the result 110 ms later, but that result never reached the handheld, which placed the job again.
The suspected cause, not confirmed, is a route to the handheld that still led through the dead drone.
