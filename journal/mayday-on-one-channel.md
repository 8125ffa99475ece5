# A mayday on one overloaded channel

**Problem.** With 150 drones on one 802.11a mesh channel and one access channel, 16 compressed jobs and 266 messages a second, urgent messages took up to 16 s.
The runs below are `bench/wifi/sizing.sh per_band 802.11a compressed 16 7002 --set messages.urgent_fraction=0.01`, with 58 urgent messages.

**Trace.** The slow maydays had no predecessors, and met no backlog in any link queue. They reached the command post within 0.3 s and were dropped there, because no drone
had a link to the recipient. So I counted the frames within 2.2 km of the command post. Even without jobs, drones lost about half of their access frames in the radio's queue.
Each second 230 frames of 200 to 1,000 bytes were on that channel, against 1,100 acknowledgements and probes and 284 handshake initiations. 72% of the responses were dropped.

**Cause.** Each beacon of a drone without a session restarted four initiations, the first two 25 ms apart. A crowd has many more turns on the channel than the drone that must
answer all of it. The storm of the boot therefore never ended, and working links broke under it.

| Change, each alone | Jobs on time | Message p99, s | Slowest mayday, s |
|---|---|---|---|
| None (three commits) | 73 to 76% | 23 to 33 | 8.1 to 11.7 |
| The sender floods an overdue mayday to the drones, and each that hears the recipient passes it on | 48% | Over 1% undelivered | 12.0 |
| Probing silent recipients of ordinary messages a fifth as often | 78% | 22 | 10.6 |
| Link probes wait for the learned channel access delay | 83% | 21 | 10.2 |
| **One initiation a second for each neighbor** | 99.7% | 0.40 | 0.10 |
| That with the slower link probes | 99.5% | 0.37 | 0.11 |

Link breaks fell from 8,471 to 433, and relayed datagrams from 800,000 to 63,000. The limit applies only to a radio with a channel survey. It costs a second when an initiation
or its response is lost despite the radio's own retries.

## Wrong guesses

- **The removed retry budget of delivery.** On seed 7001, message p99 was 26 s without it and 30 s with it. It is restored, because it bounds retries, but it was not the cause.
- **The smaller router.** Bisection blamed acc8e50, which took p99 from 6.6 to 21 s on that seed. The storm was there before it.
- **The mesh channel and the priorities of the link.** Urgent datagrams never queued, and the access channel failed first.
- **A flood needs no route.** It still needs a link to the recipient, and 98 floods of about 1,300 frames each deepened the collapse.

## Link probes

The slower link probes gained nothing at this load, but were kept for a higher one. Probes that followed each other within the channel's own access delay took the airtime of their answers.
They are now spread over the delay that the radio has learned. With 150 drones on one channel, 88% of 24 jobs a second are on time instead of 80%.
