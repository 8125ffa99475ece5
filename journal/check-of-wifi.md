# Check of the promises on the Wi-Fi model

**Problem.** Links, routing, the directory, job placement, message custody and all-hands delivery were redesigned for shared channels. None of the random fault trials and no independent check
ran on the Wi-Fi model, so none reached the new code. A model that wrote none of it made this check. [The changed tests](test-changes.md) have their own entry.

## What is promised, and what checks it

| Promise | Rules of `test/independent` | In the trials |
|---|---|---|
| P1: `accepted` means two synced copies, and the outcome arrives | `two-drones`, `synced-before-acknowledgement`, `P1-*` | The same |
| P2: one result, and the right one | `P2-*` | The same |
| P3: `stored` means two synced copies, also of the predecessors; no loss, duplicate or wrong order | `P3-*`, `release-after-receipt`, `api-copies` | The same |
| `copies: 3` outlives two drones, or a region | | The mass loss |
| A drone carries messages across a partition | | The permanent partition |
| P4 and P5 | `P4-*`, `P5-latency` | |
| A target: two copies 5 s after a crash | `repair-time` | After each episode |

## The trials

`swarmnet simulate --wifi` runs the trials on a random profile. Eight drones would never hold a datagram or postpone a copy, so filler broadcasts load the channels. I meant them to take at most 45% of the mesh channel,
and assumed that a radio senses eight drones. It senses far more, so the 22-drone ladder can be saturated. That found the second fault below, and I kept it.

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| Before 1ae4d6e5 | 1 to 440 | 22 | 9 ferries, 12 late third copies, 1 late repair |
| 1ae4d6e5 | 41 to 340 | 13 | 6 ferries, 4 late third copies, 2 late repairs, **1 loss of all copies** |
| 9494a7ea | 1000 to 1399 | 14 | 12 late third copies, 2 late repairs |
| 369bbdcf | 2000 to 2499 | 9 | 6 late third copies, 2 spare copies released late, 1 refusal of new jobs on a saturated mesh |
| 0b2beba9 | 3000 to 3699 | 7 | 5 late or missing copies, 1 late repair, 1 late release |
| 34f86a67 | 4000 to 4599 | 5 | 2 late third copies, 3 backlogs that drain slowly on a saturated mesh |
| d71f26b3 | 5000 to 5499 | 5 | 2 refusals of new jobs, 2 with open messages after 60 s, 1 message or receipt that no ferry carried in time. I traced none of them |
| 3d4ecd32 | 6000 to 6299 | 4 | 2 late or missing copies, 2 with open work at the limit; not traced |

At 0b2beba9, the 1,000 trials from seed 8800000 on the reference radio model all pass.

| Fault | Cause | Fix |
|---|---|---|
| No message crossed a partition on a contended mesh | A poll for ferries waited for two timeouts, 7.7 s, and the next poll restarted that timer every 5 s | 9494a7ea, `message.TestEachPollHasAResultWhateverTheDelayOfTheMesh` |
| A message showed `copies: 3`, and a regional loss destroyed all three (seed 264) | After a restart of the fleet the third holder was a neighbor. The survey for a distant one took over 16 s, at 400 ms a hop. The sender still had the message and delivered it | 52c4f622, by the owner of custody |

I first blamed the ferry's slow links, and was wrong: a trace showed over 30 polls and one result.

## Real processes

The host had a load of 60 to 95 on 32 cores.

| Run | Result |
|---|---|
| `record`, with `scenario.yaml` on `three_radio` and inputs of 20 and 100 KB; 20 drones and 52 HTTP clients, seeds 1, 2 and 4000 | No violation of P1 to P3, after [one rule was corrected](test-changes.md). Seed 1 had 705 jobs and 4,722 messages, and its recorder lagged by 144 ms. Seed 2 broke `P4-refusal-time` twice, for jobs with a deadline of 60 s that were still `pending` at a restart. The documents allow that, and the rule does not know it |
| The same with seed 5000, at d71f26b3 | **Fails.** No acknowledged message was lost, but see the first open point. `api-late` also fails for a job that was refused after a restart and after its deadline, with `late: false` |
| `bench test/independent/wifi.yaml`, over 15 runs, some of them with all processes on one busy core | No violation of a safety rule. About half of the messages needed no copy, and none was acknowledged before two syncs. Most runs miss P5 (96 to 99% where I looked), under a fault every 2 s |
| 53 real files through `up` on Wi-Fi: all 13 raw files and the 40 largest JPEGs. The nearest drone was wiped every 7 s, and the handheld was killed every 9 s | All results equal those of `swarmnet scan` (116 detections). After a further restart, each preview was a JPEG file; I did not look at them |

CI runs `wifi.yaml` with `check --safety`.

## Simulated scenarios

| Run | Result |
|---|---|
| The only drone of a handheld dies 0 to 300 ms after a job and a mayday (`TestJobAndMaydayOutliveTheOnlyDroneOfTheirHandheld`) | The mayday takes at most 1.0 s, and the job 1.9 s |
| 250 drones, more than the directory's news reach. 40 die, the swarm splits, they return, it heals, and 30 others die | All 2,612 messages and 178 accepted jobs arrive |
| `wifi-small` at full load with five crashes | The nine items with two copies are repaired within 1.2 s |
| `scenario.yaml` with 1,500 messages/s for 20 drones, on each profile | No violation of P1 to P3 in 247,000 messages. **Repairs take up to 11.5 s**, and 70 of the 652 that I measured take over 5 s. Jobs that are pending at a restart of their handheld are refused after up to 13.6 s, which the checker counts against P4 |

## Open

- **A backlog could stall for a minute,** until [a wait came to end with the link](flow-control.md). With seed 5000, a handheld returned after 42 s without coverage. 26 of its messages stayed `queued` until the record ended 55 s later, and two team mates lacked them, although both got other messages.
  Its later all-hands message reached those two as `early` and became `stored`, which breaks `P3-acknowledged-prefix`. One cause is fixed below. The simulator shows a similar tail, and delivers everything in the end:

  | Code | Last delivery in s, for four seeds of that scenario with 240 messages/s; the load ends at 60 s |
  |---|---|
  | 0b2beba9 | 94, 66, 71, 65 |
  | d71f26b3 | 86, 77, 100, 80 |
  | d71f26b3 with `protocol/message` of 0b2beba9, whose feedback timeout is at most 5 s | 83, 67, 83, 67 |

  A drone reported the whole age of a queued message as its wait, and the sender then submitted nothing for up to 60 s. 3d4ecd32 fixes that (`message.TestTimeWithoutCoverageDoesNotLengthenTheWaitForASlowCopy`),
  which takes the third seed from 100 to 79 s and leaves the others. **Seed 5000 still fails on real processes**: a restarted handheld had 18 undelivered messages, none acknowledged, 90 s after the last fault, while the scenario's load continued.
  Its backlog moved very slowly, and I did not find why. `P3-flag` (13 `early` flags) and `P3-complete-list` (4) failed too. They may follow from the stall, since the checker does not see the scenario's own messages; I did not confirm that.
  The same seed at 0b2beba9 delivered every message, with a p99 of 89 s against 103 s, and failed `P3-flag` 7 times. One run of each cannot show a regression.
- With 1,500 messages/s on 20 drones of `europe` and no fault, maydays have a p99 of 6 to 7 s. On `three_radio` it is 0.13 s.
- The target of 5 s for a repair does not hold under heavy load with several faults.
- On `europe`'s long ladder, a sender can show two copies 15 s after the last fault. In the cases that I read, the third copy mostly existed and its notice was late.
- A delivered all-hands entry can stay on the drones for 74 s, and a former holder's copy for over a minute.
