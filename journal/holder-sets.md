# Holder sets

**Problem.** An item had exactly two copies, on neighbors near its sender. In `downburst`, 15 drones and the senders below them are destroyed at once, and about 80 acknowledged messages to absent
recipients were lost. A copy had one partner and one outgoing stream, so each hedge, drain or merge was a change of partner, and deletion rested on the order of [pairing numbers](custody.md), which restarts could break.

**Decision.** A set of holders with three roles, a dormant third copy for items that wait, and one deletion rule. [The manual](../docs/custody.md) describes them, and [lanes](repair-lanes.md) have their own entry.

## What the third copy gains

The rows without it use `disable_distant_holder`, so they have everything else.

| Run | Third copy | Acknowledged messages | Lost |
|---|---|---|---|
| `simulate downburst --set drain_s=20`, seeds 51 to 55 | On | 20,914 to 21,135 | 0 in each |
| The same, seed 51 | Off | 21,135 | 72 |
| `bench downburst-small`, real processes, seeds 61 to 63 | On | 3,388 to 3,475 | 0 in each |
| The same, seed 61 | Off | 3,475 | 15 |

About 6% of the messages of `downburst` get a third copy. Control traffic rose from 11.7 to 12.8 KB/s for each drone, and `acknowledged_p99_ms` stayed at 209.

## What it costs

The new build also has the other changes since f8f3d34d. Runs alternated, and each cell has three seeds.

| Run | Build | Job p99, ms | Message p99, ms | Acknowledged p99, ms | Cores for each drone |
|---|---|---|---|---|---|
| `simulate peak --duration 20s`, seeds 41 to 43; modelled processor time | f8f3d34d | 478, 428, 439 | 127, 120, 126 | Not reported | 0.0938, 0.0916, 0.0931 |
| | New | 469, 426, 443 | 127, 122, 127 | 210, 209, 210 | 0.0934, 0.0916, 0.0931 |
| A sixth of `peak` on real processes for 25 s, seeds 71 to 73, on a busy host | f8f3d34d | 444, 481, 468 | 96, 102, 101 | Not reported | 0.0677, 0.0671, 0.0668 |
| | New | 439, 453, 484 | 96, 106, 101 | 198, 204, 201 | 0.0684, 0.0715, 0.0685 |

The commit before holder sets had an `acknowledged_p99_ms` of 210 and 209 on the seeds 41 and 42, and the one with them 211 and 209. At peak load, 44 to 181 of 100,000 messages get a third copy.

On one shared Wi-Fi (`downburst-small` with the profile `two_radio`, no jobs, seed 81, one run each), 100 messages a second took 103 frames each with third copies and 115 without; that difference is noise.
At 500 a second the access channel collapses either way. The promises fail in both runs, 70 times with third copies and 143 times without, and 2,700 of 3,449 messages get one.

| `protocol/custody` without tests | Before | After |
|---|---|---|
| Lines | 2,875 | 3,650 |
| Packet types | 9 | 8, and one each in `message` and `allhands` for `copies` |
| Duration constants | 34 | 36 |

The package grew. The third copy takes about 400 lines, and a list of holders costs more than one partner. Merges, hand-overs, disk probes, two budgets and the rules for repeated offers are gone.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who is surplus? | Each holder computes it from a gossiped set | Views differ, and with moving drones one would delete what another adds |
| | An elected primary without a counter | A job must be able to move to a chosen pair, which needs a term anyway |
| | **An assignment with a generation** | It resembles the pairing number, but decides no deletion. The model has none, and a test gives the drones arbitrary ones |
| Who watches whom? | Everybody each other | By arithmetic, each drone would ping about 18 distant peers |
| | **All watch the primary** | Two distant peers. Partner and distant holder compute the same successor, so only one repairs |
| Which distant drone? | A hash of the recipient | With 125 absent recipients, each drone would ping most of the swarm |
| | **One for each drone, found by a survey** | Its items share pings and datagrams. One primary's part of a stream stays together |
| Does the third holder deliver? | Yes | More probes of an absent recipient, and a job's standby that takes over without need |
| | **No, it is dormant** | Jobs, messages and pictures still see two drones. It costs the 2 to 4 s until the loss is noticed |
| What does `copies` count? | The present copies | It would fall during each repair, and be stale whenever the sender is away |
| | **The most so far** | So a draining drone may not leave two copies of three. If no drone takes the third, it keeps it and lands |

Only the chosen options were built; the others were rejected by reasoning.

## What failed

| Guess | What showed it | Correction |
|---|---|---|
| Only a peer four hops away needs patient pings | On a slow path of two hops, the primary replaced its distant holder every 0.3 s | Any peer that was last reached through a relay is patient while it has a route |
| The higher generation may win any merge | A shuttle that was the distant holder came back as the primary of its own set | The pair's generation jumps by 16 when it loses its distant holder. I added this while chasing a late receipt, and did not measure it alone |
| Whoever delivers reports to the sender | That shuttle delivered behind a partition, and the receipt came 2 s after its limit | A primary that is released by a receipt reports it too |
| The set with the lower assignment may simply go | It can contain the drone that executes the job | That drone pairs with the other set's primary |
| A Have that was counted stays valid | Writing the model: a Have for a job's input still counted after its result had replaced it | A new revision voids the round |
| The distant holder's record remembers that the item waits | One trial: it had first got its copy as a partner. All three restarted, one deleted after two Haves, and the other two were destroyed | A surplus copy that was read from disk counts as waiting |
| A late state of a draining drone is harmless | One trial: late states kept two restarted neighbors from getting repairs | Only the present incarnation's count |
| Releases suffice to learn the usual delivery time | On collapsed Wi-Fi nothing is released, and 3,163 messages got a third copy | An overdue item is a sample at once, which gave 2,696. The rest are older than 30 s or have flapping recipients; I did not count which |
| Third copies make the ferry load more | A test's count was 1,984 against a limit of 1,674 | It was 1,998 without them, and 1,340 to 2,450 over the seeds |

## An older bug that the new trials found

A trial now requires that each waiting message shows three copies. In 2 of 2,000, a message stayed `queued` instead, until its recipient returned. Its acknowledgement was lost, its successor was acknowledged,
and the next submissions were lost too. Those had no timeout, because they waited for their predecessor's, and they filled the window that the first message needed. A message behind held predecessors now has its own timeout (`TestLostSuccessorsOfAHeldMessageTimeOut`).

## Evidence

`model/deletion.pml` checks the rule, and `TestArbitraryAssignmentsNeverDeleteANeededCopy` the code. The fault trials destroy two holders or a region.
Of the seeds 400000 to 405499, one lost all copies of an item that showed three, by the cause above. Four more failed after a handheld's disk was rolled back, outside custody, and I did not diagnose them.
The model could not have found that loss, because it takes the number of Haves as given. With the correction, the seeds 500000 to 500599 pass.
