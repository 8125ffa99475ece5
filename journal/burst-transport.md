# A second transport for shared channels

**Problem.** On the Wi-Fi model, `wifi-small` carried about 3 jobs a second of 50. The paced scheduler handed the radio one packet at a time, so an A-MPDU rarely had a second packet. It
acknowledged within 25 ms, so bare acknowledgements were a quarter of all frames, and it took the wait for the channel for a queue or a loss. It had about 15 special cases for a channel survey.

**Decision.** A separate transport behind an interface, which paces nothing ([manual](../docs/shared-channel-link.md)). The special cases are deleted. Both transports share one packet format.
The link package grew from 4,283 to 5,592 lines without tests, partly by other work. It has one more packet type, `packetCall`, because a probe of a blocked link must cost one transmission
and no rate. The shared channel had 3 duration constants of its own, and now has 12 waits in one table and 19 others.

Routing, access channels and admission changed in the same hours, so only the pairs of runs below isolate a change. Each is one run of seed 1, and a difference of under 10% is noise.

## Design choices

| Question | Chosen | Why |
|---|---|---|
| How to detect a loss when categories overtake each other | Order within one category and radio. A timeout repeats only the last packet | No timeout is safe when a queue in the radio can take seconds. The replay window grew from 64 to 1,024 packets, since a voice packet passes a whole queue |
| When a batch leaves | When its datagrams' waits add up to a price, or at a maximum hold | The best interval falls with the square root of a link's rate, and this rule gives that without measuring the rate |
| What measures contention | The survey's busy share | It needs no traffic of the link. It misses the idle time after each frame, so a mesh that is 45% busy is full |
| A blocked link | Stays up for a second, and offers its datagrams to routing | A link-down makes custody, leases and floods start over, and there are 13 blockages a second on 150 drones |
| Probes of a stalled link | Broadcasts | Unicasts to blocked neighbors, data included, still take 0.15 frames at once of about 1.6 |

## The mesh

`routing-study -mesh 9000` on 150 drones for 10 s, with the routing of that hour. *Late* is lost or over 2.5 s.

| Change, cumulative | Late | Batch frames/s | Their Mbit/s |
|---|---|---|---|
| Hold of 250 ms at 65% busy; acknowledgements within 400 ms; price of 6 holds | 22.0% | 3,419 | 43 |
| The maxima from 35% busy | 15.7% | 3,189 | 49 |
| Hold 400 ms; acknowledgements 700 ms | 10.6% | 2,745 | 56 |
| Price of 12 holds; urgent acknowledgements within 100 ms instead of 60 | 7.4% | 2,439 | 62 |
| Batches on the third radio while it has room | 1.2% | 1,344 and 981 | 71 and 73 |
| The same beside 130 copies a second | 4.1% | 1,994 and 372 | 67 and 48 |

Fewer frames are also faster frames, because rate control answers collisions with slower rates. In `simulate wifi --duration 10s` at 140 jobs and 2,400 messages a second, the holds were the p99:

| Hold; price | Message p50; p99, ms |
|---|---|
| 400 ms; 12 holds | 507; 3,658 |
| 400 ms; 3 holds | 434; 3,282 |
| 400 ms; 4 holds (chosen; a later commit) | 433; 2,964 |
| 200 ms; 12 holds | 518; 4,081 |
| 120 ms; 12 holds | 605; 5,632 |

With these holds, the batches' contention window could fall from 512 slots to 256. A drone in the middle had waited 400 ms for the channel. At 180 jobs and 3,000 messages a second the p50 fell from 764 to 509 ms
and the p99 from 6.2 to 3.9 s. 128 slots were worse again.

## The third radio

Copies of 108 KB to the nearest drone, in a throwaway extension of the same study. It had no time slots and no admission control.

| Copies/s | Rate control | p90, ms | Frames at once |
|---|---|---|---|
| 130 | All rates | 428 | 2.7 |
| 160 | MCS 1 to 4 | 330 | 2.6 |
| 160 | MCS 1 to 3 | 162 | 2.0 |
| 210 | Any of eight settings | Collapse to about 120 copies/s | 4.1 to 5.1 |
| 200 | An oracle, 8 dB below the true SNR | 120 | 2.1 |
| 200 | An oracle, 5 dB below | Collapse | 4.5 |

So even perfect rates do not give 300 copies a second by carrier sense alone. A radio defers to a weak frame only if it decodes the preamble, which it cannot while two others send. More senders then start,
rates fall, and frames get longer. [Time slots](copy-slots.md) attack that. In `wifi` at its full load, moving the bulk of weak links to the mesh radio while the third is busy raised the jobs on time
from 78% to 86%, and the delivered messages stayed the same.

## Access

The first scale reached its longest waits at 35% busy, and the second at 10%. But a handheld senses only its drone, and saw 2 to 5% in a cell that was 30% busy. With the maxima from 2%, `wifi-small` went from 6.6
frames per message to 6.1 by the acknowledgements, and to 5.6 with the deferral. The median stayed at 151 ms. Acknowledgements after 1.6 s instead of 0.8 gave only 5.55.

## Collapse

`wifi-europe` at 15 jobs and 100 messages a second collapses during its boot: seven frames at once, at 10 Mbit/s, of which 40% are the directory's. Stalls rerouted 3,800 datagrams a second. Longer timeouts after
a short stall gave little: 56% of the jobs on time instead of 54%, and 8% fewer probes. On a later commit, one packet in flight for each link while the radio gives up packets, with no reroutes of ordinary datagrams, raised 67% to 84%,
and cut the reroutes to 900. It changed nothing on `wifi` at 150 jobs and 2,500 messages a second. Europe's channel still does not recover, and half of the messages are missing after a drain of 5 s.
The first version left that state only after enough acknowledgements, of which it allowed few. A random history found a link still in it 15 s after the last loss, so the estimate now also decays with time.

Near its limit, the mesh turns a short burst of frames into a lasting loss, because rate control recovers slowly. On `wifi` at 150 and 2,500, for 12 s:

| Control budget of a link, KB/s | Flood of a mayday every 2 s | Messages delivered after 5 s more | Their p99; that of urgent ones, ms |
|---|---|---|---|
| 1.5 to 15 | Urgent | 89% | Infinite; 684 |
| 60 | Urgent | 93% | Infinite; 515 |
| 15 to 60 (chosen for a wide channel) | In batches | 100% | 2,473; 1,786 |

Contention windows four and eight times as wide for urgent frames delivered 96% and 97.5%, but raised the urgent p99 to 787 and 1,357 ms. Urgent frames only on the mesh radio delivered 88%.

## What failed

| Idea | Result |
|---|---|
| Train rate control with 16 small packets for each new link. A cold link spends about four frames of 4 ms at slow rates | Worse: at 160 copies/s the p90 rose from 162 to 204 ms, and on the mesh the boot took 3 s longer. Rates that work on an idle channel fail under load, and are unlearned slowly. Commit 71bff450 has it |
| Promote the batches of a drone whose round trips are long to the video category | 9.0% late instead of 7.8%. Commit 3c0cd34d has it |
| A shorter hold for datagrams with far to go, or a longer one for receipts | 94% and 89% delivered instead of 95%, near the limit of the mesh |
| Subtract the wait for the channel from the hold | 2.3% late instead of 2.5% |
| Wider contention windows on access | Drones serve many handhelds, and their queues grew from 13 ms to 174 ms |
| RTS before every mesh frame | Half the collisions, but 2,800 unanswered RTS frames a second, and the same loss |
| Let batches use the third radio up to 55% busy | 2.0% late instead of 2.5%, but the copies' p90 rose from 234 to 296 ms |

I expected bytes to be cheap and the link layer alone to reach the target. At the rates that survive interference, 60 to 90 Mbit/s, the messages' bytes alone fill the mesh at about 3,000 a second.
