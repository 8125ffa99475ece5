# Link state on a shared channel

**Problem.** The first version (54b19aea) kept the [distance vector](distance-vector.md), and sent it as unicasts. A round of updates then takes 0.3 to 2 s instead of 0.1 s, and there are half as many links.
A killed drone stayed reachable for the whole run, and custody's repair waits for that verdict.

The runs are `routing-study -mesh RATE -duration 16s` on `wifi-mesh.yaml`, seed 1, with three drones killed.

| Option | Route to a dead drone lasts, mean / longest | Pairs of living drones without a route | Detours a second at 5,000 |
|---|---|---|---|
| Distance vector with its slack of two hops | Not measured | Up to 18% at one drone | |
| An older number is feasible too, with 12 hops more slack | Over 15 s | 0 | 738 |
| The same, but a number that is three refreshes old gets no slack, and growth is sent at once | 12 s / over 15 s | 0.2 to 0.4% | 704 |
| **Link state** | **5.1 to 6.2 s / 8.2 s** | **0** | **300** |

Link state also made the swarm ready after 6.9 s instead of 8.4 s. Without faults it lost none of 70,000 datagrams, where the distance vector lost 0.03 to 0.06% in loops.
It cost more control bytes, 3.7 against 2.8 KB/s for each drone, until costs had to change by 60% and a new link repeated only the urgent lists. That halved the lists to 21 a second, and gave 2.9 KB/s.

**Wrong guess.** That one slack can tell a detour from a death. With costs that grow with the fourth power, a detour adds ten hops, and counting that far takes too many slow rounds.
Requests for a new number, as in Babel, would cross the swarm twice at 300 ms a hop, so they were not built.

**Why two protocols remain.** On links that never interfere, beacons are cheap and links change every few seconds, and the distance vector is measured there. A drone that gets an update switches to link state, so a mesh with both kinds of radio runs one protocol.

**Holding a broken link** for 4 s keeps blockages out of the lists: of about 6 breaks a second, 0.2 end a hold.

**1,000 drones** (31 km square, idle) were ready after 22 s, and sent 6.9 KB/s each, because every ended hold was an urgent wave through all of them. Urgency now ends 32 hops of cost from the origin. A second run did not finish within 200 s of processor time, so the gain is unmeasured.

The change added one packet type, the update. The distance vector's code is as it was before 54b19aea.
