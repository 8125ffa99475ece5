# Bug 623: a mayday or an urgent order waited behind ordinary work

**Found by** independent tests of delivery, limits and congestion.

| How it showed | Cause | Fix |
|---|---|---|
| A stored mayday to all hands entered another partition after 120 s, behind 2,000 open texts | Only a poll shows that a partition lacks an entry, and all polls shared one queue of 64 in 4 s, oldest first | One `pollQueue` for each priority, without a limit for maydays. Half of a page are the newest entries, and an unknown entry starts the next page at once |
| With 16,384 waiting messages and a full disk, a private mayday got no repeat | The full reorder buffer kept only the first eight arrivals of a stream | `reserveArrival` admits a mayday beyond the limits, up to 65,536 arrivals, and never displaces one |
| After seven maydays, the post's urgent order took 30 s and was `early` | In a burst, no urgent message to all hands escalated its predecessors, although only a mayday has a local repeat | Only maydays and their cancellations are held |
| Without a drone, a backlog slowed from 100 to 13 messages a second after a mayday (a lead, not reproduced) | Each page awaited the receipt of the blocked mayday | A page awaits only its first eight entries |

**Options.** Polling strictly newest first would starve the oldest entries from about 1,000 open ones on, because each is due once a minute.
A local repeat for every blocked urgent message would show an order twice, and out of order.

**Cost.** A sender can poll 64 urgent and 64 ordinary entries in 4 s instead of 64 in all. A page sorts the due polls of its priority.
In a burst, the ordinary backlog of the sender of an urgent text passes the flow control, as it does outside one.

**Tests.** `allhands.TestNewEntriesEnterAnotherPartitionAtOnceBehindAnyBacklog` and `message.TestFullReorderBufferKeepsEveryMaydayAndTheFirstArrivals`, both seeded,
and `message.TestUrgentOrderInABurstWaitsForNoOrdinaryMessage`. Each failed without its fix.
