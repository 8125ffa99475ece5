# A hand-over did not finish, or moved nothing

**Found by** the messages tester, a model.

**How it showed.** A drone with 7 MB of copies stopped after its 10 s with about 70 of 150 messages not moved. A drone whose partner had no other neighbor moved nothing.

**Cause.** The partner tried once to pair elsewhere. If its link had a queue, the leaving drone's next state confirmed the old pair again. And only the partner ever
chose a new drone, although the leaving one might have the only other neighbors.

**Fix.** The partner now remembers the request. The copy stays confirmed, and is offered at the link's pace like [a repair](bug-101-slow-repair.md). If a partner moves no
copy for 1 s, the leaving drone pairs with a neighbor that it has not tried for this copy, and asks that one. The two cases now take 1.3 s and 1.1 s on loopback.

**Rejected.** An explicit answer "I have no other neighbor" misses a partner whose other neighbors are full: it keeps trying them and returning to the leaving drone.

**Cost.** No packet changes. A copy that takes the second path travels twice. If no two other drones are linked to each other, no pair can form and the hand-over still does not finish.

**Tests.** `custody.TestHandOverProceedsAtTheRateOfTheLink` and `TestHandOverPassesAPartnerWithoutAnotherNeighbor`.
