# Unicasts to absent handhelds delay the storage of later messages

**Found by** a tester of the recent fixes, a model. The bug is open.

**How it showed.** With 2,000 absent handhelds and two drones on a 500 kbit/s link, three all-hands texts of 2 KB took 2, 3 and 16 s to be `stored`. With 10 absent handhelds, each took at most 0.1 s.
Maydays are affected too. Of four all-hands maydays, each sent 3.5 s after the previous one was stored, the second took 10.7 s and the others at most 1.8 s. Two maydays after two texts took 4.4 and 3.5 s.

**Cause.** The sender pushes the whole message to each handheld without a receipt, between 2 and 4 s after the flood, and the first custodian does so from 5 s on. An urgent one is pushed twice, and each push is transmitted redundantly.
The router sends a datagram for a handheld that it has never located to that handheld's rendezvous drone, so half of them cross the link: 2 MB for one text, or 32 s of airtime.
The custody offer of the next message has the same class. It waits in that queue or is dropped at its end, and the first drone counted 3,400 such drops.

**Tests.** `message.TestKnownIssueAbsentHandheldsDelayStorageOfAText` and `…OfAMayday` model the link's queues and the sender's pushes. Both pass their case with 10 absent handhelds.
