# New traffic starves the repair of acknowledged items

**Found by** the third core tester, a model.

**How it showed.** Two drones were destroyed 15 s apart, and the second had an empty neighbor all that time. Beside job uploads, 48 of 80 `stored` pictures survived.
Beside 40 KB messages on a 4 Mbit/s link, none of 20 `stored` texts did. All survive now, and the repairs end within 4 s and 2 s of the loss.

**Cause.** A repair competed for each resource as if it were new traffic. The tester found the first two cases, and reading the code found the others.

| Cause | Fix | Test in `custody` |
|---|---|---|
| The repair of a picture used the background class, which gets a sixteenth of a busy link | Offers, states and refusals about acknowledged items use `ClassRepair`, in hand-overs too | `TestFullQueueOfTheItemClassDelaysNoRepairOrHandOver` |
| A repair waited until its class had under 64 KiB queued, a limit that new messages do not obey | The same: that class has its own queue | The same |
| Retries of unacknowledged items spent the repair budget, and urgent ones emptied it | They have a budget of their own | `TestRetriesOfUnacknowledgedItemsSpendNoRepairBudget` |
| The stream of a repaired input kept its upload's due time, so with a late deadline every new upload overtook it | It is due at once | `TestRepairOfAnInputWithALateDeadlinePrecedesNewStreams` |
| The record of a repaired input could use the store's reserve, but its pieces could not | They can | `TestPiecesOfARepairedInputUseTheStoreReserve` |

Each test failed without its fix. `ClassRepair` travels in the segments of `ClassMessage` and takes three quarters of them, so pacing, grants and the priority of urgent datagrams are unchanged.
In `link.TestRepairSharesASaturatedLinkAndYieldsToUrgentDatagrams`, repairs get 75% of a link against messages, 54% against bulk and 40% against all lower classes. The worst urgent latency is the same with and without them.

**Rejected.** The message class would leave a repair behind 512 KB, in a queue that refuses it when full. The urgent class would delay maydays.

**Wrong guess.** The first version also sent the routine queries about confirmed copies in the new class, and merged surplus pairs ahead of new messages. Neither is a repair.
`TestGoodputToOneRecipientIsFlat` failed with it, and bug 301's script in 2 of 4 runs. That goodput test depends on its seed: at twice the link's rate, 7 of the seeds 1 to 20 miss its limit
without any of these changes, and 6 did with that version. The cause was [the throttle](bug-310-message-goodput.md).

**Cost.** During a repair or hand-over, ordinary messages keep a quarter of their share of that link, and uploads under half of the link. A large repaired input delays the drone's newer streams.
Packet version 5 has one more class. With no answers at all, custody may send twice as many retries as before.
Bug 301's narrow-link script, whose remaining cause is [open](bug-301-request-timeout.md), failed 5 of 29 runs with the fix and 5 of 32 without it. Both delivered 130 of 133 messages on average.

## Urgent traffic that fills a link

Ten handhelds that each send three urgent 40 KB messages a second over a 2 Mbit/s link still stopped a repair: none of 20 stored texts of 3 KB survived. Stored urgent texts took about 11 s.
With eight handhelds on 4 Mbit/s, all texts survived. On a link that urgent datagrams fill, each byte of a repair delays one of them, and the link cannot tell a mayday's datagrams from the others.

**Fix.** Confirmed data comes first. Once a link has sent 128 KB of urgent datagrams ahead of its repairs, every seven further bytes earn one for repairs, and at most one packet is saved up.
The count restarts when both queues are empty, so a lone mayday of any size and its copy earn nothing. The tester's script now delivers 20 of 20 texts.

| Wrong guess | What showed it | Correction |
|---|---|---|
| A share of each link is enough. It passed the script | A flood to one neighbor filled the radio, and left repairs to another at most 0.5% | The credit belongs to the radio |
| A share is enough | At 256 kbit/s, an eighth needs 16 s for 64 KB, and the receiver dropped the fragments after 10 s | The reassembly timeout runs from the latest fragment |

**Tests.** `link.TestRepairKeepsAnEighthOfALinkAgainstAnUrgentFlood` and `TestSingleRepairsPassAnUrgentFlood` fail without the fix. `TestNoRepairOvertakesALoneMaydayAfterAnUrgentFlood` guards the priority.

**Cost.** While repairs wait, a standing urgent queue drains at seven eighths of its rate. A mayday behind a full queue of 256 KB waits a seventh longer, which is 150 ms at 2 Mbit/s by calculation.
During a flood, a repair takes at least eight times its airtime, so 5 s cover at most 150 KB at 2 Mbit/s. Repairs of urgent items still use the urgent queue, and those of large job inputs the bulk queue. Neither gets this share.

## Pictures delayed the repair of texts

The tester of the first fix, a model, found that it had caused a new loss. With one queue for all repairs, a text waited for every older picture. Behind 500 photos, none of 21 texts survived two losses 8 s apart.
Each scan now offers the pictures last, so they wait for the texts as they did before. `custody.TestTextIsRepairedBeforeOlderPictures` fails without that.

## A repair used a narrow link beside a fast one

The same tester gave the surviving drone a second link of 100 kbit/s. Whenever the fast link's queue was full, copies went to the narrow one and waited there for seconds, so 51 of 300 texts arrived.
A narrow link now takes no overflow, which costs at most a sixth of the repair rate for each such link. `custody.TestRepairWaitsForAFastLinkInsteadOfUsingANarrowOne` fails without that.

That is not enough: the script then passed at one rate and delivered 206 of 300 at the other (100 and 250 kbit/s, one run each). I suppose that an idle link is not yet known to be narrow when its first 64 KiB are queued.
Debug output confirmed that: the link of 100 kbit/s reported 0.4 to 2.3 MB/s for the first half second.

**Fix.** An inline repair that is unanswered for 0.5 s is offered again to a neighbor whose link could have carried all such offers four times meanwhile. The wait doubles each time. The first offer is not withdrawn,
so the item is on a second drone when either arrives. The script lost texts in 3 of 5 runs before, and in none of 6 afterwards.

| Wrong guess | What showed it | Correction |
|---|---|---|
| The link's backlog shows a stuck offer | It was 0 while 120 offers awaited retransmission | Custody counts its own unanswered offers |
| Moving the offers is enough | One run sent nothing on the fast link for 2 s. Each stuck offer had a query, and I suppose that those held the repair budget | One query in 150 ms for all offers that are queued toward a drone; since replaced, see the last sections |
| Any state of the partner answers an offer | The state of an earlier offer left one copy on the narrow link, and 96 texts behind it | Only a state of the present pairing does |
| An answered query shows that all earlier offers have arrived | The tester of the fix, a model: a query of one packet overtook offers of 40 KB, and 2 of 20 texts survived in every second run | Only an offer's own state ends its wait (`TestRepairLeavesANarrowLinkWhoseQueriesOvertakeItsOffers`) |
| Fewer queries are harmless | `TestNeighborThatRefusesRepairsDoesNotSlowTheRepairToAnother` failed: a disk with a backlog of over 1 s was taken for a stalled one | That 1 s runs from the partner's latest confirmation |

**Test.** `custody.TestRepairLeavesAnUnmeasuredNarrowLinkForAFastOne` was the known issue, and fails without the fix. It still requires every copy to be confirmed within 5 s. It counts the surplus copies later,
because the first offers are still arriving then.

**Cost.** Repeated offers take airtime, and leave a third copy for some seconds. If an unmeasured radio is itself the bottleneck, they compete with the first offers. They go in reverse order, so that the first repetition
carries other items. A streamed job input is not moved, because it would lose its progress.
With two links on one unmeasured radio of 300 kbit/s, 55 texts were confirmed up to 2 s later than before (two runs each). Of 200 texts, all survived a second loss after 11 s in 4 of 4 runs, and in 3 of 4 before.
Barring a bypassed link from repetitions for 5 s gave 2 of 4, so I dropped that.

## A stored mayday was not repaired during an urgent flood

**Found by** the fourth core tester, a model. Texts and photos survived two losses 60 s apart, and the mayday did not. Its repair waited for the urgent queue to fall below 64 KiB, which new messages prevented.

**Fix.** While that queue is over the limit, the repair of an urgent item and the first query to a restarted partner use `ClassRepair`. The tester's script passes 4 of 4 runs.

**Wrong guess.** The first version let all urgent items go first. The flood's own stored messages then took the whole eighth, and none of 20 texts survived. Urgent and other items now take turns by size.

**Tests.** `custody.TestStoredUrgentItemIsRepairedFirstDuringAnUrgentFlood` fails without the fix. `TestStoredUrgentItemsLeaveOtherRepairsATurnDuringAnUrgentFlood` guards the turns, and fails without them.

**Cost.** During a flood, the repairs of ordinary items keep half of the eighth while urgent ones wait.

**Still open.** A backlog needs eight to sixteen times its airtime, and custody cannot tell a mayday from older urgent texts of up to 4 KiB. A streamed job input gets nothing: `custody.TestKnownIssueUrgentFloodStopsTheRepairOfALargeInput`.
Its chunks could use `ClassRepair`, but its probes use the full urgent queue, and an eighth of 2 Mbit/s needs 10 s for 300 KB. I did not try it, because that would take the share from messages, whose senders may be gone.

## Short messages waited behind large items

**Found by** the fourth core tester, a model, as two leads: short texts wait behind older ones of 48 KB, and a mayday behind large job results.

**Cause.** Within a class, the oldest copy went first. **Fix.** Items of up to 4 KiB precede other senders' larger ones of their class, and short urgent messages precede all jobs.
One sender's messages keep their order, because a repaired one cannot be delivered if its predecessor is lost.

**Test.** `custody.TestShortItemIsRepairedBeforeOlderLargeOnesOfItsClass` fails without the fix, and `TestShortUrgentMessageIsRepairedBeforeOlderUrgentJobs` fails if a job ranks as a message.

**Cost.** The whole repair takes as long as before, and a large item now also waits for the newer short ones.

## A repair on a shared narrow radio sent most copies twice

**Found by** the tester of the repeated offers, a model. With four to six neighbors on one radio of 0.5 to 1 Mbit/s, a repair took over twice its airtime, and a second loss after 13 s lost texts and pictures.

**Causes.** A query overtook an offer that awaited retransmission, and the answer "absent" caused a second offer. Offers were also repeated toward every link that still claimed its default rate.
The limit of one query in 150 ms added a third cause: offers that were really lost were found at only seven a second.

**Fix.** The link knows whether it still has a datagram (`mesh.Network.HasUnacknowledged`). No query is sent before the offer is acknowledged or lost, which replaces that limit, and the partner's time to sync starts then.
An offer is repeated only toward a link that has no old repair, and only after twice the longest time that this neighbor has lately taken to answer.

| Real binary, second loss after 13 or 15 s | Offers before | Offers afterwards |
|---|---|---|
| 16 photos, 1 Mbit/s, 34 copies | 56 and 94 | 34 and 34, before the limit on queries was removed |
| 20 texts of 40 KB, 1 Mbit/s, 22 copies | 32 and 32; one run lost 16 texts | 26, and 23 and 27 before that removal; no loss |
| 300 texts of 1 KB, 500 kbit/s | 670 and 711, both unfinished | 302 to 612 in six runs, one unfinished; no loss |

**Wrong guess.** Comparing a link's rate with the offers that are queued on all links gave 302 to 624 offers in the last row, so I dropped that.

**Tests.** `custody.TestRepairOnASharedNarrowRadioSendsFewCopiesTwice`, `TestLostOffersOfARepairAreAllRepeatedSoon` and `TestRepairIsNotRepeatedOnALinkThatStillCarriesOlderOnes` each fail without their part of the fix.

**Cost.** A fast link to a slow disk gets repeated offers later, after twice its sync time.

**Still open.** In the slow runs of the last row, the router rerouted over 200 datagrams, and about as many offers had to be sent again. I suppose that a link broke under the overload, and that the relay
had no other path.

`simulator.TestKnownIssueSharedNarrowRadioSlowsARepair` runs the real link layer behind one shared queue of 500 kbit/s. With one neighbor, the repair ends within 9.1 s on each of 60 seeds.
With four, it takes over 12 s on 8 of them, and 14.9 s at worst. Those runs send 484 to 731 offers for 300 texts, some with many reroutes and some with many repeated offers.

## Repeated offers overloaded a shared narrow radio

**Found by** the tester of the last fix, a model. With 20 texts of 40 KB, four neighbors on one radio of 1 Mbit/s and a second loss after 13 s, texts were lost in 2 of 8 runs.

**Causes.** The traces show two. Each link starts at its default rate, so the first offers overflow the radio's queue, and a link can break and return within 0.3 s. Its offers are lost, and the query that would show this
waits behind newer offers for up to 10 s. This cause is older than the repeated offers: the build before them lost texts in 2 of 10 runs, and a build with them switched off in 1 of 10. The build with them lost none in 46.
The second cause is a regression, and shows with many small items. An idle link of the same radio still claims its default rate, so it got 64 KiB or more of repeated offers at once.

**Fix** of the second cause. Repeated offers go in batches of 16 KiB, or of one larger item, and a batch waits until the link has delivered the previous one. The link's acknowledgement sets that pace, so a slow disk does not lower it.

| Simulator, 300 texts, four neighbors at 500 kbit/s, seeds 1 to 200 | Over 12 s | Median | Worst |
|---|---|---|---|
| Before | 38 | 10.6 s | 17.2 s |
| No repeated offers | 11 | 9.9 s | 17.5 s |
| Batches | 8 | 9.9 s | 18.3 s |

With batches, real processes lost nothing in 16 runs of the tester's case, in 12 of two other shared radios, and in 54 with a fast link beside a narrow one.

| Attempt at the first cause | Result with real processes, 14 runs each |
|---|---|
| Offer again at once if the link has come up since the offer | One run lost texts. The simulator showed no gain, and a rerouted offer would be sent twice |
| Use further links only 1 s after the best one is full | Three runs lost texts |
| Give each further link one unanswered offer at a time | Six runs lost texts |
| Do that for every link until it answers quickly | No loss, and 5 slow seeds of 200. The usual repair took about 1 s longer, and the limit would also slow every repair to a slow disk |

**Test.** `custody.TestRepeatedOffersWaitForTheDeliveryOfTheirPreviousBatch` fails without the fix.

**Cost.** A repair leaves a narrow link at one batch for each round trip of the fast link.

**Still open.** The first cause remains, and `TestKnownIssueSharedNarrowRadioSlowsARepair` still fails on 2 of its 30 seeds. A link would have to start slowly on a radio whose rate is unknown.

The same runs showed another delay, with and without batches. If the neighbor on the fast link needs 400 ms to sync, 11 of 77 repairs were unfinished after 5 s, and 3 after 8 s. The fast link gets nothing for seconds.
I supposed that the disk probe ranks that neighbor last, which the next section corrects. The unit tests' network did not reproduce it.

## A repair avoids a fast link

**Found by** the model that wrote the last fix. Another model traced the candidates' scores in real processes and wrote the tests. No fix was tried.

**Cause.** In the slow runs, the fast neighbor scored 0.3 to 0.5 while no disk probe was overdue, and the narrow one 0.99. Without signal levels and positions, the predictor uses the break rate of links of the same age.
The lost drone's link broke at an age of 22 s, and the narrow link broke at the same moment and returned. Two breaks in the few seconds observed raised the rate for 16 to 32 s, which the fast link's prediction uses.
The narrow link's age restarted, so it seemed the most durable. Even after the penalty of 0.2 for its rate, it led by over `maxScoreLoss`, so the fast link got neither first nor repeated offers until its score had recovered.
Of eight runs that logged breaks, the two with this second break were the two slow ones. I did not find why the narrow link breaks. The slow disk's start takes 8 s, which sets the links' ages in that script.

A slow disk causes a smaller delay of its own. Its neighbor ranks last during a part of each probe interval, and gets repeated offers only after twice its answer time.
Removing either rule or both still left seeds over 5 s, so that explanation is incomplete.

**Tests.** `simulator.TestKnownIssueRepairAvoidsAFastLinkAfterOtherLinksBreak` and `TestKnownIssueRepairAvoidsAFastLinkToASlowDisk` repair 300 texts over links of 20 Mbit/s and 100 kbit/s.

| Simulator | Seeds over 5 s | Worst |
|---|---|---|
| Prediction from age, and an outage of 2 s on the narrow link (the first test) | 4 of 10 | 6.5 s |
| The same without the disk probe's penalty | 4 of 10 | 6.5 s |
| The same without the prediction in the score | 0 of 10 | 3.1 s |
| Prediction from age, and no outage | 0 of 10 | 4.8 s |
| Default prediction, and syncs of 800 ms (the second test) | 4 of 60 | 6.2 s |
| The same with syncs of 400 ms | 3 of 600 | 5.2 s |
| The same with a fast disk | 0 of 60 | 4.0 s |

The first test depends on the links' ages. With a kill 2 or 4 s later, each of six seeds passed.

## A long round trip slows the batches of repeated offers (open)

**Found by** a tester of the batches, a model. The surviving drone had one link of 20 Mbit/s with a round trip of 300 ms, and three links of 100 kbit/s. With a second drone destroyed 8 s after the first,
46 and 50 of 600 stored texts were delivered in two runs. This is a regression of 47bdce58, which added the batches: its parent repaired them in 4 to 5 s and delivered all, twice.

**Cause.** `awaitRepeatedBatch` allows 16 KiB for each round trip, or about 50 texts a second at 300 ms, while each narrow link holds over 100 texts. The first lost text blocks all later ones of its sender.

**Test.** `simulator.TestKnownIssueLongRoundTripSlowsARepairBesideNarrowLinks` has those links and failed on each of its five seeds. It passed with a short round trip, and with a batch that sets no limit.

| Round trip of the fast link | Repair time with batches of 16 KiB | With batches of 16 MiB |
|---|---|---|
| 2 ms | 3.2 to 4.0 s | 2.8 to 3.3 s |
| 20 ms | 4.0 to 4.5 s | 2.7 to 3.4 s |
| 100 ms | 5.4 to 6.2 s | 3.1 to 3.9 s |
| 300 ms (the test) | 9.0 to 10.5 s | 3.7 to 4.1 s |

**Why the batches stay.** Commit 52db9ed, which repeats no offers, lost texts beside narrow links too. Without batches, a shared narrow radio was worse than at 52db9ed: 38 of 200 seeds were slow, against 11 without repeated offers.

**Partial fix.** A link that delivers a batch within 0.5 s now gets 256 KiB next. Doubling and quadrupling the batch were too slow. The shared radio had 8 slow seeds of 200 in every variant.

| Next batch | Repair time at 100 ms | At 300 ms |
|---|---|---|
| Twice as large | 3.7 to 4.2 s | 5.3 to 7.3 s |
| Four times as large | 3.6 to 4.0 s | 5.3 to 7.0 s |
| 256 KiB | 3.3 to 3.9 s | 4.3 to 5.4 s |

The tester's script then delivered all 600 texts in 3 of 3 runs. `simulator.TestRepairLeavesNarrowLinksForAFastOneWithDelay` has the case of 100 ms, and the known issue still fails on 3 of its 5 seeds.
`custody.TestRepeatedOffersWaitForTheDeliveryOfTheirPreviousBatch` now applies its limit of 16 KiB only to the first batch, and still fails without batches.
The cost is that a shared radio which delivers the first batch promptly gets the larger ones too.

**An undiagnosed lead.** With 2,000 texts and four narrow links, the tester saw the fast link get almost nothing for 3 s. At round trips of 2 and 20 ms, such a stall lost texts in 5 of 8 runs of 47bdce58 and in 3 of 8 of its parent.
It appeared only through the tester's Python proxy, and in none of 3 runs of each commit with links shaped by `tc`. The proxy may therefore be its cause, and it has no test.

## A streamed input stays on a narrow link

**Found by** reading the code of the repeated offers. `custody.TestKnownIssueLargeInputStaysOnANarrowLink` confirms it: 300 KB need 24 s at 100 kbit/s, while a fast link is free.

**Not tried.** A copy has one outgoing stream, and a change of partner discards its progress. On a shared narrow radio, where every link claims a high rate, each move would therefore lengthen the repair.
A safe fix needs two streams at once.
