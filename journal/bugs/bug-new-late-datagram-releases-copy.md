# A late datagram released a message's second copy

**Found by** the random fault trials: `swarmnet simulate --seed 9506435` was the only failure among 10,000 new seeds at b3ca6c2.

**How it showed.** An acknowledged message had one copy at the check, 5 s after the last fault. It was not lost.

| Time | Event |
|---|---|
| 1.13 s | d4 hands its copy over to d7. The other copy is on d5 |
| 1.18 s | A custody datagram from d7 to d5 is delayed by 5.34 s |
| 2.35 s | d3 has a copy, and d7 releases its own |
| 3.32 s | d5 restarts with its disk, and d3 with an empty one |
| 3.66 s | d3 has a copy again |
| 6.52 s | The delayed datagram is due, and 4 ms later d3 releases its copy |

**Cause.** The datagram was an offer. After its restart, d5 had counted its pairings from the recorded one again, so the old offer's pairing was higher than that of the new pair.
d5 believed the offer's claim that d7 had a synced copy, and released d3.

**Fix.** An offer that displaces a confirmed partner no longer confirms the new pair. The drone asks the new partner, and releases the old one only after its answer.
My first version did that only for a copy that is not confirmed since a restart, but d5's was.

**Test.** `simulator.TestLateOfferReleasesNoCopyOfAConfirmedPair` fails without the fix. It replays the seed, so a change of the protocol can take the trial off this path. Seeds 9600000 to 9601499 pass with the fix.

**Cost.** One more round trip when an offer replaces a confirmed partner.
