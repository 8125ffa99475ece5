# Admitted jobs missed their deadline in a surge with stalls (partly open)

**Found by** the field trials `long_stalls` and `short_stalls`, which run ten nodes on one core and stop them all every few seconds.

I traced each job with a build that logged every execution and report. The host had a load average of 25 to 80 on 32 cores. Before the fixes, 10 of 11 runs failed there, most of them on late
refusals or with fewer than 40 successes. A twelfth run is left out, because all of its processes ended during a stall, with no log entry.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two drones restarted one scan about 30 times, with six and seven strips in turn, until its deadline | A task kept the estimate from its arrival, but an execution took the present one. After a slowdown, every division seemed better than the running one | Each renewal updates the estimates, and a holder follows at most two new divisions | `job.TestDivisionConvergesAfterTheEstimateRises`, `TestAlternatingEstimatesCannotRestartAScanForEver` |
| A job was admitted on a forecast of 1 ms, although half of its scan had not begun | The holder's forecast left out the standby's part | It includes that part | `job.TestForecastIncludesThePartOfTheStandby` |
| After a stall, a holder discarded a scan and began it again | Its lease had ended while both drones were stopped | It waits for the answer to one renewal | `job.TestExecutionOutlastsAPauseOfBothDrones` |
| Only 20 to 50 jobs succeeded | In 88% of the uploads, the handheld had given up preparing the image after 0.6 s. Preparations took 42% of the handhelds' processor time | A handheld suspends preparations until one is shorter than the interval between requests. Then 220 to 460 jobs succeeded | `service.TestSurgeWastesLittleTimeOnAbandonedPreparations` |
| The status 429 came 0.4 to 0.5 s after a stall | It waited 0.2 s or more for the event loop to look up the request's key | A Bloom filter shows that a key is new without the loop | `service.TestOnlyTheRefusalOfAPossiblyKnownKeyWaitsForTheLoop` |

Each test fails without its fix. Afterwards, `long_stalls` passed six of six runs, including seeds 16301 and 27301. All 39 trials passed on seed 16301 and on the new seed 31417, each in its first run.

**Wrong guesses.** A fixed suspension of 3 s ended on all handhelds at once, and delayed admitted jobs each time. When submissions waited for pending key lookups, only 11 and 37 jobs succeeded in two runs.

**A regression.** At first, one late request suspended the preparations. The tester of this fix, a model, showed that one pause or burst then cost 6 to 10 of the next 43 jobs on 20 Mbit/s links.
It now takes a second late request that arrived after the first miss (`service.TestOneBatchOfLateRequestsSuspendsNoPreparation`). The other runs of this page predate this change. After it, both stall trials and `saturated_processor` passed on seeds 16301 and 27301.

**A second regression.** Any two misses within 3 s still counted as a standing queue, as the second network tester, a model, found. Two pauses of 0.9 s cost 8 to 11 of the next 43 jobs in five runs.
The gate had never checked whether the queue had drained. A request that gets a slot at once and ends in time now shows that, and cancels the earlier miss (`service.TestRepeatedPausesSuspendNoPreparation`).
The pauses then cost 0 to 5 jobs in seven runs, as they do without a gate (0 to 5 in five runs). The surge test again requires that the first request after an idle time is prepared.
On seed 16301, `short_stalls` and `saturated_processor` then passed twice each, and `long_stalls` five of eight times, at load averages of up to 90. It failed once on late refusals and twice on the admission rule.
Without this change it passed five of six times, and failed once on late refusals.

**A further cause.** A later trace of `long_stalls` on seed 16301, at load averages of about 70, showed standbys that fenced a running holder right after a stall. A standby allowed for its own pause only in its first tick,
but it handles queued datagrams before that. It answered the requester's query with a request for the lease, and the grant discarded the holder's execution. The first datagram now extends the leases too.
`job.TestQueryAfterAPauseOfAllNodesDoesNotFenceTheHolder` fails without this.

| | Before | After |
|---|---|---|
| Lease requests of standbys | 22 in 6 runs | 0 in 12 runs |
| Jobs that missed their deadline, including excused ones | 24 in 17 runs | 6 in 12 runs |
| Failed runs | 6 of 17 | 6 of 12 |

So the trial fails no less often, because one miss among its 230 admitted jobs fails it. Of the six misses, four were still running when a stall began that lasted past their deadline, and one got too little of the core after a stall.
One finished about 0.3 s before its deadline, on a drone whose mesh links had broken at the end of the stall; I did not trace its result.
The late refusals came 0.41 to 0.59 s after a stall, from one handheld in each run, while all nodes shared the core with the requests that the stall had queued. Every job of these runs had exactly one outcome.

Links did [expire after a shared pause](bug-new-shared-pause-expires-links.md), which is fixed. On seed 16301, `long_stalls` failed one of three runs with that fix and two of three without it, each time on one missed deadline.

**What remains.**

- With `--seed 16101 --replay-core-count 26`, five of the six pinned trials passed. In `long_stalls`, one handheld answered two requests about 0.45 s after a stall, against the limit of 0.4 s. I did not find out why only that process was slow.
- A job that is still running when a stall lasts past its deadline must fail. The rule excuses it only if the stall began before its predicted finish, which 15 to 40% of the jobs exceed.
  That failed 4 of 18 runs of `long_stalls` on intermediate versions, once by 5 ms, and none of the last nine. Nothing prevents it. A padded prediction would pass the rule and save no job, so I left both as they are.

`simulator.TestKnownIssueSurgeWithLongStallsFailsAdmittedJobs` shows the second case in virtual time. With stalls of 2 s, 6 of 455 admitted jobs fail without the rule's excuse. With stalls of 0.3 or 1.5 s, none does.
It does not check the late refusals, which only the field trials have shown.

**Cost.** While preparations are suspended, images travel uncompressed, and their scans are not split. The filter takes 128 KiB in each process, and a handheld reads its job keys once after a start.
