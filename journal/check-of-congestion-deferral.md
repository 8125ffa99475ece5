# The independent check of the congestion deferral

**Question.** [Deferred recovery work](congestion-deferral.md) waits for up to a minute. Can a fault during a congestion then lose a message or a job's outcome?

**Result.** No run broke P1, P2 or P3. The commits dfcbdb0f and f8e38daf changed no existing test.

The scenario is `wifi-small.yaml` with 16 drones and 98 handhelds on 4 by 4 km and the profile `europe`. It runs for 45 s, with 1,200 messages and 25 jobs a second from 5 to 25 s, and drains for up to 150 s.
At this size the deferral is 6.4 s, so its maximum of 60 s was not exercised.

| Faults | Real processes | Simulated | Undelivered messages on real processes |
|---|---|---|---|
| A drone with jobs dies every 12 s and returns with an empty disk; 30 handhelds die for 5 s; the staff is offline for 12 s; a partition of 8 s | Seeds 45311, 45312 | 45301 to 45303 | 9, each submitted within 10 ms of its sender's death |
| The post's drone dies every 14 s and returns with a stale disk; the staff loses its disks, and later gets stale ones; the teams are offline for 12 s | 45321, and 45322 on `three_radio` | 45323 to 45325 | 4,747 and 855, all unacknowledged and from the staff before its second restart |

The last column shows what [flow control](flow-control.md) costs: a backlog waits on its sender's disk alone, and is lost with that disk.

## Found

- **A late refusal after a restart.** In each run of the first row, the checker reports P4 for two to four jobs. In the two that I traced, the handheld died during the upload, and refused the job as `restarted` 2.6 and 3.7 s after its return.
  Commit 59d20f02 does the same. [The guarantees](../docs/guarantees.md) allow a wait for the drones after a restart, and the checker does not.
- **Messages now displace jobs in a small swarm.** With the faults of the first row, 62 and 81% of the jobs were on time at 59d20f02, and are 53 and 63% now. The messages' median fell from 19 and 31 s to 5 and 2.7 s (seeds 45301 and 45302).
