# Unicasts to absent handhelds delay the storage of later messages

**Found by** a tester of the recent fixes, a model. The bug is open.

**How it showed.** With 2,000 absent handhelds and two drones on a 500 kbit/s link, three all-hands texts of 2 KB took 2, 3 and 16 s to be `stored`. With 10 absent handhelds, each took at most 0.1 s.
Maydays are affected too. Of four all-hands maydays, each sent 3.5 s after the previous one was stored, the second took 10.7 s and the others at most 1.8 s. Two maydays after two texts took 4.4 and 3.5 s.

**Cause.** The sender pushes the whole message to each handheld without a receipt, between 2 and 4 s after the flood, and the first custodian does so from 5 s on. An urgent one is pushed twice, and each push is transmitted redundantly.
The router sends a datagram for a handheld that it has never located to that handheld's rendezvous drone, so half of them cross the link: 2 MB for one text, or 32 s of airtime.
The custody offer of the next message has the same class. It waits in that queue or is dropped at its end, and the first drone counted 3,400 such drops.

**Tried and undone.** With `t.attemptCount == 0 && (t.isUrgent || !t.isFlooded)` in `task.tryPush`, an ordinary all-hands message is only announced after its flood, which costs a handheld that missed the flood one round trip.
The texts and the maydays after them then took at most 0.1 s, and the test for a text passed, as did the other tests of the package and the simulator.
But [a ferry at 2 Mbit/s](bug-new-all-hands-mayday-misses-ferry.md) that stayed for 12 or 16 s brought the mayday in only 5 of 13 runs, against 9 of 12 without the change.
That may be chance, and no mechanism was found. A missed mayday is worse than a late `stored`, so the change needs a larger comparison first.

Announcing urgent all-hands messages too made both tests pass, and cut the second mayday's time from 10.7 to 1.1 s in one run. A silent destination would then lose its push of a mayday,
and depend on a probe within the budget or on the router's report. That was not tested under loss or movement.

**Tests.** `message.TestKnownIssueAbsentHandheldsDelayStorageOfAText` and `…OfAMayday` model the link's queues and the sender's pushes. Both pass their case with 10 absent handhelds.
