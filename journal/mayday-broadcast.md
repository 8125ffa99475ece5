# Maydays by broadcast

**Problem.** The urgent p99 counts a mayday at its last recipient. It was 1.4 to 3 s, because [the flood travelled in batches](maydays-on-a-shared-channel.md), and an urgent flood's 350 frames lowered the rates of all links.
The 2,500 unicast deliveries and their acknowledgements also took a fifth of the airtime of small frames on access. [docs/all-hands.md](../docs/all-hands.md#waves) describes the result.

## Options

All runs are `swarmnet simulate wifi.yaml --seed 9402` with 3,000 messages and 200 or 250 jobs a second, and 16 maydays. Times are from the sender's disk, for the median mayday and the worst.

| Option | Last drone (ms) | 99% of handhelds (ms) | Urgent airtime on access |
|---|---|---|---|
| Before (seed 9401, 1,667 and 5,000 messages a second) | | 1,145 and 2,673 over all maydays | |
| A wave on the mesh, 23 broadcasts; unicasts to the handhelds | 50, 85 | 140, 436 | About 1.4 frames at once |
| Five broadcasts in each cell; unicasts after 450 ms to those without a receipt | 59, 80 | 125, 215 | 1.44 |
| **Four of those at full power; offers after 1 s** | 52, 213 | 115, 270 | 0.78 |

The worst case of the last row is a sender that took 167 ms to reach its drone. No drone missed a wave in these runs. On `wifi-europe.yaml`, 1 to 7 of 150 drones missed one while its mesh was collapsed, and had it by request, mostly within 0.7 s.

A spanning tree was not built: it still has 150 urgent frames with their acknowledgements, and 20 to 40 hops, of which one is blocked most of the time. Relays chosen from the link state were not built either.
With a hash as their rank they behave like the random wait, which needs no lists.

## Wrong guesses

- That broadcasts to a cell would be too lossy to replace the unicasts, since uploads collide with a quarter of the frames. Five of them missed about one handheld in each mayday, and at full power fewer.
  They also reach a handheld that has lost its drone, or whose handshake is slow. Those made 5 of 16 maydays late with unicasts.
- That a second mayday would be as fast as the first. It waited up to 400 ms for the interval of each client's feed. An expedited entry now skips that.
- That a threshold for the weaker signals of Europe would bring its 112 broadcasts down to 24. It gave 105. An urgent frame waited 25 to 55 ms in those radios, so most drones had decided before they heard another.

## A burst

`wifi.yaml` with 150 jobs and 2,500 messages a second, seed 8101, and 142 maydays in 10 s. The first version broadcast one entry a second, and flooded the others, urgently once a link was slow.
The mesh went to 91% busy, and was still at 89% 8 s after the load had ended.

| Step | At the post, p50 / p99 (ms) | At all hands, p50 / p99 (ms) | Jobs on time |
|---|---|---|---|
| One wave a second | 722 / 6,082 | 1,401 / 10,433 | 75% |
| A budget of 20 KB/s for each drone's log, and broadcasts to the cells | 239 / 6,398 | 1,209 / 7,230 | 83% |
| The same with a budget that falls on a busy channel | 204 / 4,657 | 9% were missing after 10 s more | 89% |
| A wave for every entry, with fewer repetitions | 141 / 1,235 | 135 / 1,185 | 86% |
| **Waves charge the budget, so reports wait; relays wait four times as long; states count thrice** | 71 / 317 | 91 / 420 | 99.8% |

The wrong guess was that a burst belongs in batches because broadcasts are slow. The flood took 3.5 MB/s with its duplicates and detours, on the weak links too, whereas a wave in a burst takes 11 frames.
The last row allowed 49 waves a second. At 50 maydays a second they collided, and each took 40 frames, so the limit is now 24.

**500 maydays in 10 s still collapsed the mesh,** until [a later change](mayday-burst.md). The median at the post is 0.6 s instead of 6.2 s, but over 1% had not reached it 9 s after the last one, and a quarter of the deliveries were missing.
The urgent unicasts to the post take 3,500 to 7,000 hops a second with their retries, each in a frame of its own, and no flow control covers them.

On links that do not interfere, `mass-mayday` has 53 / 121 ms at the post and 201 / 508 ms at all hands, against 48 / 105 and 191 / 487 before (seed 8101).

## What stands in the way

With one mayday in 2 s, about one in four still needs over 0.5 s for its last handheld on a loaded swarm. Nearly all of those have the mayday, and wait for an ordinary message of the same sender that is still on its way.
The others have lost their drone and are searching.

## Authentication

A receiver has no session with the root, so the root signs. That costs each node one verification for each mayday. A key for each drone in the link lists would have doubled their size.
The encryption under a key from the roster only hides the header from outsiders. The signed time bounds a replay, which would make an old mayday seem new to a handheld with a blank disk.

No stored format changed. There are two new packet types on the link, and `kindOffer` now also passes between drones.
