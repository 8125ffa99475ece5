# Maydays, urgent retries and pictures on a shared channel

All figures are in virtual time. "100/1500" is `swarmnet simulate wifi --job-rate 100 --message-rate 1500`, with 20 to 30 s of load. Each figure is one run. The mesh is near its limit at that load, and tips over in some runs, so small differences mean nothing. Other layers changed between the tables; the rows of one table share a base.

## The problem

On Wi-Fi a mayday cost an urgent frame and an acknowledgement for each of about 350 mesh links and 2,500 handhelds, and a third frame for each receipt. Urgent frames took 26% of the collapsed mesh channel. The log's timeouts assumed a few milliseconds for each hop, whereas a batch waits up to 400 ms.

**First wrong guess: that the 26% were maydays.** The tables of that run show about 200 forwards of entries a second beside 2,100 urgent frames. With the flood in batches the share was still 26%. A count by protocol then gave custody 51% of the urgent hops, messages 30% (at five times the usual share of urgent ones), jobs 10% and routing 9%.

## The class of the flood

The report's `urgent p99` counts a mayday at its *last* recipient, and maydays are 9% of the urgent messages of `wifi.yaml`. So 0.5 s needs nearly every mayday at all 2,500 handhelds in that time, although about seven of them are in a handover of 260 ms at any moment.

| Option, 100/1500, seed 1, 1% urgent | All hands p50 / p99 | Urgent p99 | Cost |
|---|---|---|---|
| Flood and deliveries in batches | 631 / 1,673 ms | 1,857 ms | |
| Urgent flood, deliveries in batches, a push to clients that arrive | 102 / 286 ms | 1,257 ms | Confounded by routing loops |
| The same with [detours](detours.md) | 102 / 253 ms | 712 ms | |
| Deliveries urgent too | 85 / 218 ms | 533 ms | 0.5 more frames on the air over all access channels, about 6% |

A delivery in a batch that the radio gives up is repeated only after the link's acknowledgement delay of 0.8 s, which made one handheld late in every second mayday.

**Second wrong guess: that 350 frames every 2 s cost nothing.** That version landed after a check on one seed. On seeds 11 and 12 at 100/1500, all messages but one arrived without maydays (p99 2.4 and 2.7 s), and only 90% with them. Jobs stayed at 99.97% or more. All drones transmit within 100 ms, the frames collide, and rate control stays low afterwards.

| Option, 100/1500, seed 12, 20 s | Third channel collided | Message p99 | All hands p50 / p99 | Urgent p99 |
|---|---|---|---|---|
| Everything in batches | 21.8% | 2,245 ms | 625 / 1,469 ms | 2,355 ms |
| Only the deliveries urgent | 21.7% | 2,306 ms | 626 / 1,544 ms | 2,238 ms |
| Everything urgent, after a random 0 to 60 ms on each hop | 28.4% | 2,267 ms | 252 / 519 ms | 3,081 ms |
| **Urgent except on mesh links whose hold is 250 ms or more** | 20.3% | 2,235 ms | 572 / 1,318 ms | 2,090 ms |

The last is chosen. With it, seed 11 delivers every message (p99 2,187 ms), and each mayday reaches the post within 441 ms. `wifi-small` at full load keeps the fast flood: urgent p99 374, 351 and 527 ms on seeds 21 to 23. **A loaded mesh of 150 drones misses the urgent p99 of 0.5 s**, because its maydays need about 2 s to their last handheld. Without maydays, its urgent p99 is 335 and 338 ms.

A token bucket of one entry a second keeps a mass mayday in the batches. Batches alone failed in an overload: `Link.QueueDelay` lags a collapse, and 70% of the deliveries were missing after 6 s of drain. An entry whose batch stays unacknowledged is therefore repeated as an urgent one. A collapsed run on a later base then missed 0.8%.

Not built: a broadcast for each cell. By estimate it takes 1 ms against 5 ms of unicasts, which saves 0.2% of a cell, and needs a repair of its own. A delivery has 600 to 730 bytes: 223 of body, 166 of signed event, 92 of signature and encryption, about 90 of other fields, and a few for each stream that the sender has used since its last message to all hands.

Receipts wait for another frame. With the deliveries in batches, that took the handhelds' frames in `wifi-small` from 1,796 to 1,588 a second for messages, and from 367 to 116 for acknowledgements. `mass-mayday`, seed 8101, is as before: 53 / 106 ms at the post, and 207 / 486 ms at all hands.

## Timeouts

| Change | Before | After |
|---|---|---|
| The collection, reports and setsync grow with the hop delay. The first bound, 74 s, kept delivered entries for longer than the random trials allow, so it is 40 s | | Not measured alone |
| An urgent retry waits at least 300 ms on a shared channel. It used to follow the first copy into the same queue after 100 ms | 85 mesh hops for each urgent message in an overload | Not measured in an overload |
| Pictures: timeouts and window grow with the path delay (100/1800, 15% reports; the run also has a first version of the previous row) | 579 requests and 117 duplicates for 210 attachments | 276 and 77 |
| A handover no longer counts as lost coverage for the mission log | A comparison with every post after about one handover in four (estimated) | None |

At 100/1500, setsync sends about 180 packets a second without maydays and 430 with them, all in batches, beside 18,000 forwarded datagrams.

No packet type was added. `contention.go` in `allhands` is new, and the constants `expediteInterval`, `expediteDuration`, `maxExpeditedHold`, `arrivalCheckInterval`, `maxFloodHopDelay`, `batchTimeout`, `maxCollectionTimeout` and `minSharedUrgentTimeout` are the new durations.
