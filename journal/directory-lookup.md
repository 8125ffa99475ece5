# A directory by lookup, with news for the vicinity

This replaces the gossip of [Finding a handheld](directory.md). [docs/directory.md](../docs/directory.md) describes the result. Registrations and news [have changed since](idle-traffic.md).

**Problem.** Every drone repeated every handheld's record in its beacons. On a shared channel a broadcast byte takes 30 times the airtime of a unicast byte, so the beacons
had to shrink, and 1,000 drones knew only 72% of the records after 13 s anyway. Handovers on Wi-Fi add about 25 changes a second at 150 drones.

## Options

| Option | Result |
|---|---|
| Rendezvous drones and caches alone, as planned | Built; it is `tuning.route.vicinity_drones: 1`. One hop in seven is on the way to a rendezvous drone |
| The same, with news among the 24 nearest drones | Built. It removes less than a third of those hops, because a quarter of the messages go anywhere |
| The same, with news among the 160 nearest drones | **Chosen.** Hardly any datagram needs a rendezvous drone, for 0.8 KB/s of records from each drone |
| Every change to every drone | It is the chosen option up to 160 drones. Beyond that its cost grows with the swarm |
| Version vectors between neighbors, which repair every gap | Not built. A gap is harmless once lookups exist, and the vectors would cost about as much as the news |

`swarmnet simulate wifi.yaml --duration 15s --set drain_s=5 --job-rate 0 --message-rate 2500 --set tuning.route.vicinity_drones=N`, seed 1, one run each, with answers from both rendezvous drones:

| Vicinity | Message p50, p99 (ms) | Hops a second: all, toward a rendezvous drone | Directory payload (KB/s, whole swarm) |
|---|---|---|---|
| 1 | 349, 2,744 | 28,707, 4,143 | 5 |
| 24 | 305, 2,618 | 27,881, 2,940 | 23 |
| 160 | 299, 2,030 | 25,944, too few to be listed | 126 |

The urgent p99 was 439, 815 and 491 ms, from too few urgent messages to tell the rows apart. The mesh carried about 8 MB/s in these runs, so the news is under 2% of its bytes.

## Wrong guesses, and what each correction gained

| Guess | What happened | Correction |
|---|---|---|
| Every datagram for an unknown handheld should start a lookup | `routing-study` on `large.yaml` sends no replies: 60,615 lookup datagrams in 4 s, and 45 KB/s of control traffic for each drone | Only a failed datagram starts one: 430 datagrams, 16 KB/s |
| A question such as `IsReachable` may start a lookup after 0.5 s | On a loaded mesh a receipt takes longer than that. With a vicinity of 1 at 5,000 messages/s: 2,561 lookups a second, 38,000 hops a second for them, and 14% of the messages undelivered | A token bucket, and 4 s of need on a shared channel. At half that load, 77 lookups a second |
| Registrations need no answer, and a handover needs no registration, because the former anchor forwards and the news follows | At the start of `wifi.yaml`, registrations were lost to route changes. Two of 37,645 messages were still undelivered after the drain, and would have waited minutes for the refresh | Every change is registered until it is answered, which also deleted the rule for handovers. Together with a larger budget for news: no such drop in two seeds, message p99 from 2,602 to 2,030 ms, and 2,950 instead of 1,190 directory hops a second |
| Both rendezvous drones should answer | The first 4 s of `large.yaml`: 32 KB/s of control traffic for each drone, and 0.38% loss | Only the first answers: 22 KB/s and 0.22%. Without any answer it was 17 KB/s and 0.12% |
| Unicast bytes are cheap, so registrations and news need no budget on a shared channel | `wifi-europe.yaml` with 250 messages/s was never ready. Its overloaded mesh changed routes, each change moved rendezvous drones, and the directory took 9,981 hops a second beside 1,650 of messages | Both follow the link's control budget, which falls as the channel fills: 2,768 hops a second, ready after 11.2 s, and 68% instead of 40% of the messages delivered within the drain. The channel is still overloaded, also with a vicinity of 1 (62%) |
| A drone should be ready only once its registrations are answered | `wifi.yaml` was not ready after 15 s, and its message p99 was the same (1,951 and 1,942 ms) | Reverted |
| Ages order records | An age omits the time in queues, which is seconds on a loaded mesh, so a delayed header would undo a handover. This is from reading, and has a unit test | The handheld's epoch |
| A record is news if it differs from what this drone last announced | A handheld went from A to B, of which A learned from a beacon, and back to A, which announced nothing | A flag that every change sets |
| A stand-in's record and the named anchor's are ordered by age | Both came from one beacon. The stand-in kept its own, lost the link and dropped datagrams for 3 s: 0.075% loss on `open` | The named anchor wins within an epoch: 0.035% |
| News corrects an outdated absence everywhere | A drone that had been cut off registered its absence at the rendezvous drones, where no news arrived | It sends them the newer record when it learns of it |
| News should leave in every review | 9.4 datagrams a second from each drone on `open`, and 6.3 KB/s of control traffic | Handovers wait up to a second, and nothing goes back to its source: 3.6 datagrams and 5.3 KB/s |

## What it costs on links that do not interfere

`routing-study -seed 21 -duration 20s`, before and after, with answers from both rendezvous drones. The load starts as soon as the swarm is ready, so these runs include the end of the start's news.

| Scenario | Loss | p99 (ms) | Control per drone (KB/s) |
|---|---|---|---|
| `open` | 0.005%, 0.015% | 86, 86 | 4.5, 5.6 |
| `storm` | 0.24%, 0.07% | 196, 178 | 6.5, 6.8 |
| `partition` | 0.25%, 0.22% | 78, 84 | 5.0, 9.1 |
| `sparse` | 0.50%, 1.04% | 88, 92 | 4.9, 8.2 |

Records in beacons were free of headers and acknowledgements, so the bytes rose. `sparse` lost between 0.78% and 1.12% in five variants. The likely cause, which was not traced, is that news
crosses a merged partition at 250 ms a hop instead of one beacon. `peak.yaml` (seed 7, 15 s, before registrations were answered) has a message p99 of 119 ms and a job p99 of 437 ms.

`large.yaml` is ready after 5.0 s, which is the timeout of a handheld that hears no drone, instead of 5.4 s. Its control traffic is not flat: the directory's payload is 2.1 KB/s for each drone in the
first 4 s, against 0.8 KB/s at 150 drones, and the beacons with routes grow to their maximum size. A registration's path also grows with the square root of the swarm.

The directory had 488 lines, one packet type and its records in beacons. It now has about 1,160 lines, six packet types and 15 durations. That is the price of a bound on its traffic.

## Background traffic

At no load, on `wifi-small.yaml` over 150 s, beacons took over 60% of the airtime. The protocols above routing sent 12 datagrams a second and 32 packets of `setsync` in the whole swarm, and the latter's rate
is capped at the command post. So no interval changed. These did, each without a measurable gain of its own:

- On Wi-Fi every handheld has one link, so each reported a single drone every 10 s (55 datagrams a second of 417 handhelds), and the console warned of all of them. It now asks whether another drone is in range.
- Positions, job outcomes and comparisons of the mission log wait for another frame on an access link.
- A drone that was enrolled after the start broadcast its certificate every second. On a shared mesh it does so every 10 s once it has a neighbor.

## Two tests that any change of packets could break

- `TestDroneWithAStalledDiskIsAvoided` passed by 30 ms. A job's upload went on for 0.9 s to a drone that already advertised its stall. The requester now abandons it. Of ten start times, two had a refused job before, and none has now.
- `TestMessagesCrossAPartitionWithoutGPS` allows two extra copies of each message, and each drone whose risk of isolation passes 10% at a poll adds half of one. Raising the bound to three was rejected.
  A higher threshold for a minute after a departure did nothing, because the false alarms came later. A threshold of 50% for three minutes after a ferry has left with all messages is the fix.
  It costs some redundancy if that ferry went the wrong way. The same four of twelve seeds miss a ferry with and without it, although an earlier form of it missed in one more of six.

| Extra copies, seeds 31 to 38 | Mean | Maximum |
|---|---|---|
| f8f3d34d | 1,748 | 2,676 |
| With this directory | 1,791 | 2,674 |
| With the threshold | 1,693 | 2,488 |
| The same after later changes of packets | 1,763 | 2,291 |
| With the threshold also while another carrier has all messages | 1,732 | 2,285 |

The last row was needed because seed 31 rose to 1,840: a message that came to a holder after the departure ended the threshold for all its recipient's messages. Counting unconfirmed loadings
changed nothing. Three of twelve seeds miss a ferry with and without it. The test remains sensitive: it passes with 1,601 of 1,674 copies, and a third drone above 50% would fail it.

## Measurements up to commit 59d20f02

In the simulator, one run each.

| Command | Result |
|---|---|
| `swarmnet simulate wifi-europe.yaml --seed 9403 --duration 40s --job-rate 0 --message-rate 0` | Once the start's records have spread, each drone sends about 0.5 KB/s of records, at 30 handovers a second in the swarm |
| `routing-study -seed 21 -duration 4s scenarios/large.yaml` | The 1,000 drones are ready after 5.0 s. In the next 4 s, 0.015% of the datagrams are lost, and each drone sends 17 KB/s of control traffic, of which 2.9 KB/s are records |

A lookup counts as unlikely to bring news if both drones have answered before, the anchor is in the vicinity, or no datagram for an unknown handheld has failed. After a handover, only the refresh repeats a registration.
