# 674: One recipient filled the drones, and one phone delayed the other persons

**Found by** an independent test of delivery.

| How it showed | Cause | Fix |
|---|---|---|
| Reports that only an absent post lacked took all the space for ordinary items, and jobs were refused | A message to several has no destination, and so counted for no recipient | The custodian charges it to each recipient that lacks it, and a submission is checked against all of its recipients |
| The owner's text waited 49 s behind a phone's 600 texts to all hands, and now 0.5 s | The rate limit served one queue for each priority | The lanes, of which each person has one, take turns |

An offer to a partner has no recipients, and its packet is frozen. A partner therefore refuses such offers only while one recipient has three times the space that is left.

**Options.** One shared account for all messages to several needed no bookkeeping, but twenty heavy senders then kept out a light one, which `TestHeavyUsersLeaveRoomForALightOneAndForAnUrgentItem` showed.
The same quota for all senders kept a first report to the absent post out of custody, which `TestHeavySendersWithAbsentRecipientsDelayNobodyElse` showed. A sender with under 8 KiB therefore has the partner's limit.

**Cost.** Two updates of a map for each recipient of a message to several, on both of its drones. That was not timed. At the quota, further ordinary messages that include the absent recipient stay `queued`, and
their sender delivers them to the others.

**Tests.** `message/fair_share_test.go` and `custody.TestRecipientQuotaCoversSubmissionsAndOffersToSeveral`.

## Messages behind a refused one

A later independent test found that a sender delivered those messages one for each round trip: 200 texts took 40 s under a lone drone on Wi-Fi. A refusal made the sender responsible only for the messages that were queued by then.
A new message now inherits that while the refused one stays `queued`. Inheriting it from any predecessor would let a busy sender bypass its drones for good. The test is `message.TestMessagesBehindARefusedOne…`.

## Open

Pictures for several recipients count for none of them. They have a capacity of their own, so they keep out only other pictures.
