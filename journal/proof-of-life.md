# Proof of life, and fewer heuristics in custody

**Problem.** In fault seed 1035518, a repair took 6.4 s where 5 are promised. Custody took any datagram over a working link for a proof of life, and
any silence on a busy link too. Delayed packets of a dead drone kept its link up and made it look busy, and each reset the count of missed pings.

The fault was much more common than that one seed suggests. `TestLatePacketsOfDeadCustodianDoNotDelayRepair` delays a random share of one drone's packets
and then kills it. 15 of its 40 seeds failed, and none does now.

## What counts as a proof

| Option | Verdict |
|---|---|
| Only a recent pong | Pings are control traffic, which a congested link delays for seconds. A false verdict there repairs every shared copy. Not built |
| Only the link's acknowledgements, and no pings while they arrive | Built first. Two tests failed in which a link works while the partner's custody datagrams are lost: a job was refused, and a copy was not repaired |
| The timestamp that an acknowledgement echoes | It has 16 bits, so a very late one can pass for a recent one. Not built |
| The creation time of the newest acknowledged segment (`Link.AnsweredTime`), read when the partner sends a datagram or its link is busy; otherwise a pong | **Chosen** |

A proof now has the time of its question, and cancels only the pings that were sent before that time. A late answer therefore cannot restart the count, and
the tenth ping leaves at most 3.4 s after the death. Only a proof sets the partner's incarnation, so late datagrams of an earlier one no longer cause reconciliations.
Pings no longer spend a retry budget: a congested link answers without them, and a budget could only delay the verdict past its limit.

**Wrong guess.** I first pinged a new partner at once if its latest proof was old, so that its first confirmation would be trusted. That tripled the pings on a
shared channel, and was needless: with the first ping 400 ms later, no confirmation was distrusted in 40 such runs or in two runs with faults.

## Each heuristic switched off

Simulator, ten drones, means of seeds 11 to 13. *Calm* is `small-host.yaml` for 15 s. *Faults* adds kills, link storms and a third of the handhelds offline, on one
saturated core for 24 s; the offline handhelds' jobs count as late. The same faults with enough cores, and with 2 Mbit/s links, showed no difference either.
Repairs vary from 100 to 640 between the seeds of one variant.

| Switched off | Calm: job p50, ms | Cores per drone | Faults: on time, % | Queries | Repairs | Decision |
|---|---|---|---|---|---|---|
| The code before this change | 256 | 0.0869 | 63.3 | 549 | 152 | |
| Nothing | 253 | 0.0865 | 63.3 | 556 | 304 | |
| The retry budgets | 253 | 0.0865 | 63.2 | 554 | 304 | One budget stays, for [a stalled swarm](congestion-collapse.md). The choice between two budgets and the three priorities went |
| Reusing a choice of partner for 250 ms | 253 | 0.0866 | 63.1 | 541 | 184 | Deleted |
| Penalties for busy, suspect and refusing partners | 253 | 0.0867 | 62.6 | 542 | 196 | That for a busy link deleted |
| The token bucket of writes | 254 | 0.0867 | 63.9 | 542 | 158 | Replaced by an interval that follows the size of the previous write. A fixed 150 ms failed a test of a quiet drone's acknowledgement |
| Offering a lost message to the same partner again | 253 | 0.0865 | 63.3 | 556 | 304 | Deleted |
| Repeating an offer that the link's queue refused | 253 | 0.0865 | 63.3 | 556 | 304 | Deleted; the query finds it |
| No repair toward a long queue | 253 | 0.0865 | 63.3 | 556 | 304 | Kept: it bounds the repair of a large backlog, which these runs lack |
| A longer timeout for a silent, live partner | 253 | 0.0865 | 63.3 | 556 | 304 | Kept, for the same reason |
| Successors wait for their predecessor's repair | 253 | 0.0865 | 63.3 | 556 | 304 | Kept: it now does the work of the deleted priorities |
| Telling the previous partner at once | 253 | 0.0865 | 62.8 | 576 | 240 | Deleted, then restored: the periodic query can take a minute to find a superseded copy |
| No queries while the body arrives | 252 | 0.0870 | 63.7 | 1,172 | 196 | Kept |
| A query delay that follows the link | 255 | 0.0867 | 63.3 | 983 | 143 | Kept |
| Deferring records to share a packet | 256 | 0.0870 | 62.7 | 546 | 136 | Deleted; see below |
| Writing an input while it arrives | 252 | 0.0860 | 64.0 | 546 | 157 | Kept; see below |

The last two ran again on seeds 21 to 26. The columns are means: `shared-air.yaml` for 20 s, `small-host.yaml` with four times its messages, and `small-host.yaml` on the disk of `flash.yaml` for 100 s.

| Switched off | Shared air: on time, % | Messages: p50, ms; cores | Flash: job p50 / p99, ms; cores; syncs |
|---|---|---|---|
| Nothing | 98.3 | 42.7; 0.118 | 256 / 519; 0.0863; 34,640 |
| Deferring records | 98.7 | 42.7; 0.118 | 255 / 533; 0.0866; 34,630 |
| Writing an input while it arrives | 99.0 | 42.5; 0.117 | 257 / 520; 0.0849; 33,320 |

I expected deferral to matter on shared air and under many messages. It does not, because the link already packs the datagrams of one tick, and the states of one
sync leave in one tick. Writing during the upload no longer gains anything for a standard input, but it stays: without it a 10 MB input would be one commit, with a new
segment of its own, and would hold up every other write of a microSD card for a second. Its extra syncs came from a [fault of the store's timer](fewer-syncs.md#the-lazy-timer).
A refused piece now ends the copy at once, in place of a second attempt to write the whole body.

Two more changes were tried and withdrawn. One time of avoidance per partner in place of each copy's list of failed partners saved three lines, and let the refusals of one heavy sender
steer all items. A slower confirmation also showed a fault of attachments: a secondary kept announcing a copy after its confirmation. It now stops at once.

Custody went from 2,000 lines to about 1,850, and missed its budget of 1,700. About 265 of those lines keep a message from being stored without its predecessor (parking, orphans and
grouped writes), and about 70 let a result replace its input. Both have tests of behavior that users see.

## Four older faults that 12,000 further trials found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 3303015 | A message was acknowledged with one copy | A parked offer said that its sender had synced the item. The sender dropped it as an orphan's successor before the offer was resumed | A parked offer confirms nothing |
| 3307263 | A third copy stayed for over a minute | After a restart, a drone chose the same pairing again for another partner. The first partner took its answers for confirmations | An equal pairing with another partner starts a new pairing |
| 3311145 | Unacknowledged successors stayed for good | A recovered copy is offered as a repair, and the receiver concluded that it had been on two drones. It then offered the successors without naming it | Only a confirmation that a drone has seen itself ends the provisional state |
| 3303015, after its first fix | The same as in 3311145 | A refused write ended its successors one sync at a time. Meanwhile one was offered without its predecessor | A refusal ends all successors at once |

Each has a unit test that failed before.
With all four, seeds 3,500,000 to 3,514,399 pass.
