# A repair tried neighbors with stalled disks in turn

**Found by** the messages fixer, a model, as the rest of [bug 101](bug-101-slow-repair.md).

**How it showed.** After its partner's death, a copy stayed alone for over 5 s if the two best neighbors had stalled disks.

**Cause.** An idle drone does not know that its disk has stalled, so it takes the offer. Detecting the death leaves time for only one wrong choice.

**Fix.** From a partner's fifth unanswered ping on, and while a repair has been unconfirmed for 0.5 s, the drone asks every neighbor to sync the deletion of an unused key.
Those that do not answer within 0.2 s rank last. The probes run during the detection, so they delay nothing.

| Rejected option | Reason |
|---|---|
| Offer the copy to several neighbors at once | It multiplies the airtime of a large backlog, and a copy has one partner |
| Shorter timeouts | Slow disks would never finish a repair |
| Let every idle drone sync regularly | It wears the cards for the whole mission |

**Cost.** Two kinds of datagram of one byte. Each probing drone causes up to two syncs a second on each neighbor.

**Tests.** `custody.TestRepairPassesSeveralNeighborsWithStalledDisks` and `TestRepairFindsTheOnlyIntactDiskWheneverTheOthersStall` fail without the ranking.
