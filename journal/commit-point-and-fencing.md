# The commit point, leases and fencing

**Problem.** A holder that is cut off keeps running while its standby takes over. Exactly one outcome may be committed,
and one crash must not stop the job.

**Sources.** The etcd documentation ("etcd versus other key-value stores", the notes on locks and leases) states that a
lease gives no mutual exclusion, since both ends measure it with their own clocks; exclusion comes from a version check
at the protected resource, and the lease only reduces aborted work. It credits Chubby's sequencers and Kleppmann's
fencing tokens for the same idea.

| Commit point | Verdict |
|---|---|
| The two drones agree | Stalls when one is gone, or decides twice, since a crash and a partition look alike |
| Two drones and a witness | Works, but adds a third drone to every job, and its choice must itself be agreed |
| The requester's ledger | Chosen: it must be reachable anyway, and a refusal or a deadline goes through the same write |

**Leases are per job, batched per pair.** My first sketch had one lease per pair of drones. A holder that resumed from a
pause would then renew that lease and start a job that the standby had already taken. Each renewal now lists its jobs
with their tokens, so the same message grants, fences and hands over.

**An isolated standby does not take over.** When a standby is the one cut off, its holder gets a lease from the requester
and both would run. A standby that has heard no drone for 230 ms asks the requester instead.

**Two fenced results could livelock.** If both drones have a result and each rejected one is granted a new attempt,
each grant fences the other's resubmission. A second grant waits 300 ms.

## Measurements

Simulator, `scenarios/variants/third-split.yaml` (a holder is isolated or paused every second), 60 s, seed 5, 6,030 jobs:

| Variant | p99 ms | Affected, succeeded | Takeovers | `executed_twice` | At the same moment | `fenced_results` |
|---|---|---|---|---|---|---|
| Default | 828 | 83, 83 | 68 | 43 | 0 | 0 |
| Leases disabled | 869 | 87, 87 | 72 | 46 | 0 | 0 |
| Accept the first result, whatever its token | 833 | 82, 82 | 77 | 49 | 0 | 0 |

I expected leases to cut duplicate work visibly. With 200 ms jobs they barely do: a running job ends within the 250 ms
lease, and few jobs wait in a queue at 40% load. They matter for queued and long jobs. Stale results are as rare: the
standby commits about 500 ms after the cut, before the holder is back at 900 ms. Accepting the first result is equally
safe and would save one round trip in fewer than one job of 2,000 under heavy load, so the stricter rule stays the default and
the other is `tuning.job.accept_stale_results`.

## Bugs that the random trials found

- After two hand-overs or repairs the token could name a drone that no longer had the job. Neither custodian was its
  partner, so no lease lapsed and both waited forever. The requester's grant now says when the holder has stopped
  answering.
- A drone that handed its copy over and later received it again had forgotten the higher token, and started under a
  fenced one.

## Details of the leases

A holder renews less often on a slow link, or for a job that is far back in its queue. After a pause of its own, it waits for the answer to one more renewal before it stops the job, and it renews no lease until a stalled scan process has died.
Every queued job costs renewals, which is why a drone limits its queue of `allow_late` jobs. Each result releases the next one, and waiting jobs have a retry budget of their own, so they do not delay the retries of messages.
A new division of the image restarts the scan, so the holder follows at most two.
