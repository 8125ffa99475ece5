# A late datagram releases a message's second copy

**Found by** the random fault trials: `swarmnet simulate --seed 9506435` was the only failure among 10,000 new seeds at b3ca6c2.

**How it shows.** An acknowledged message has one copy at the check, 5 s after the last fault. It was not lost.

| Time | Event |
|---|---|
| 1.13 s | d4 hands its copy over to d7. The other copy is on d5 |
| 1.18 s | A custody datagram from d7 to d5 is delayed by 5.34 s |
| 2.35 s | d3 has a copy, and d7 releases its own |
| 3.32 s | d5 restarts with its disk, and d3 with an empty one |
| 3.66 s | d3 has a copy again |
| 6.52 s | The delayed datagram is due, and 4 ms later d3 releases its copy |

**Likely cause.** d5 takes the old datagram as proof that d7 has a copy, and releases d3. That is inferred from the times; I did not decode the datagram.

**It is open, and no fix has been tried.** fa08aad passes this seed, but its runs take another course, so the fault may be older. `test/known_issues/simulations.txt` has the seed.
