# Third copies on a contended mesh

**Problem.** `simulate --wifi --seed 264` at 1ae4d6e5 lost every copy of a message that showed `copies: 3`. Of the 40 Wi-Fi trials with a regional loss among the seeds 8 to 320, 11 failed.
An idle link on a busy channel holds each datagram for the full 400 ms, so a round trip over 5 km takes 6 to 8 s. I had assumed eight holds, or 3.2 s, for any path.

| Cause | Change |
|---|---|
| The survey ended before the far drones answered, and took the farthest that had: a neighbor | Link lists carry each drone's position, so a shared channel needs no survey. Without GPS, the survey waits for the path's round trip |
| A far holder's proof of life counts for 4 s from the ping, so no confirmation from beyond that round trip ever counted | The limit grows by the measured round trip, as far as the holds explain it |
| Ten pings at 600 ms ended before the first pong, and declared a live holder dead. After a pong the interval was two round trips, so a restart went unnoticed for 11 s | One ping every 2 s, with several in flight |
| A lane sent 8 KiB for each round trip | Its least window grows with the path's delay |
| After a regional loss, the survivor needed three round trips: a ping, a query to the restarted primary, and one to its successor | A pong says that its drone started without copies, and the query to the successor is urgent |

With these, 4 of the 15 seeds that I replayed still failed. I had also put the first query off for the path's whole bound of 11 to 13 s, so an offer that a restart lost cost that much. A query is small, and now follows after 2 s.
All 60 seeds 8 to 480 then passed. The rows were made together, so I have no figure for each.

**Not built: urgent survey pings.** Ten pings over 12 hops, from each of 150 drones every 15 s, would be 2,400 frames a second on a mesh that carries about 2,500. Positions cost 4 bytes in each list.
