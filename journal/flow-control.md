# One rule of flow control for messages

**Problem.** At 52a536b7 ordinary messages had two limits: [a throttle](message-throttle.md) with five cases, and on Wi-Fi [a window](#the-first-window). Neither helped in these cases.

| Case | Symptom |
|---|---|
| An overloaded Wi-Fi mesh | It delivered a third of what it carries without an overload, and did not recover |
| A busy command post | Deliveries fell from 3,320 to 864 a second at f8f3d34d. With [leaner deliveries](lean-deliveries.md), 4% of 10 s of `hot-post.yaml` were still missing 5 s later |
| A mesh that others keep 55% busy | The window stayed at two slots, or under one message a second |
| A drone that leaves while a message waits there | Its sender stopped all ordinary messages for twice the reported wait, up to 60 s, whatever became of the link. I found that by reading, and `TestBacklogMovesToTheNextDroneWhenItsDroneLeaves` now covers it. The real-process run that had stalled passes at 16ae769d |

[The recovery search](recovery-search.md) has since replaced how the paths' load moves the window.

**Decision.** [One window on each drone](../docs/messages.md#flow-control), with a guaranteed rate as its floor, and credit toward senders and from recipients. The throttle's interval, its pacer, its three decays and the sender's batch rule are gone.
The three resources still have a guaranteed rate each. The code did not shrink, because the recipient's credit is new. Each figure below is one run, unless it names several seeds, and other layers changed between some rows.

## The overloaded mesh

`wifi-two-radio.yaml` with 7,000 messages a second and no jobs, seed 9401, for 16 to 32 s. That is about twice its capacity.

| Design, cumulative | Delivered/s after 12 s | What the trace showed |
|---|---|---|
| The first window | 900 to 1,100 | 1,100 copies and 3,300 custody states a second, for 1,900 deliveries |
| Each hop marks a long wait; a marked quarter shrinks the window | 1,000 to 1,150 | Only near receipts return from a collapsed mesh, and they have no mark |
| A receipt that takes 3 s counts as a mark | 640 to 830, or 2,100 with a limit of 55% on the drone's own busy share | A quarter of the receipts of a healthy mesh take that long, because each hop holds them. It limited 3,000 offered to 2,650 |
| The mark includes the busy share | 360 to 740 | New messages were at their floor. Announcements, copies, pings and mark queries alone kept the mesh collapsed |
| A lost message is pushed again instead of announced | 250 to 470 | Late messages are not lost, so 1,500 pushes a second were duplicates |
| No copies and few retries while congested; late messages stay in the window | 900 to 1,800 | No collapse, but the window either overshot or fell to its floor on marks that were 6 s old |
| The window follows the mean load, once in each round trip | 1,900 to 3,400, falling | The rates of the links decay slowly above a load of 1 |
| **A faster decrease, and a target of 66% busy** | 2,400 to 3,900 | A mean of 3,600 over 32 s. The last two rows also have the access channel as a second path between drones |

The busy share of one drone does not say where the cliff is. At the capacity, a drone at the edge senses 45% and one in the middle 70%. The highest share on a path is about the same for all, so the hops enter it into the datagram.
A light load already keeps the channel 45% busy, because each link sends a frame in each hold.

The threshold is not too early. These are `wifi.yaml` at 255 jobs and 4,250 messages a second for 30 s, seed 9402, at ebd1da5e:

| A load of 1 is | Jobs on time | Messages delivered 5 s after the load | Mean wait in the mesh radio |
|---|---|---|---|
| **66% busy, or 0.3 holds** | 96.2% | 77% | 107 ms |
| 76% busy, or 0.5 holds | 85.6% | 74% | 347 ms |

That run also showed a fault. A drone sampled one of its links for each submission, and counted the sample only if it was congested. The drones of the command post thus closed their windows while their paths were free.
With one sample of the median link in each review, the p99 of the messages from 4 to 12 s fell from 5.3 and 7.1 s to 2.7 and 3.2 s.

At 240 jobs and 4,000 messages a second for 20 s (seed 9401), the first window delivered 75% with 97.0% of the jobs on time, and this one 93% with 99.2%.

## The busy command post

`hot-post.yaml`, seed 9401. I expected the queue in the links toward the post. It is in the post's own radio, which six drones fill together while each of their links looks free.

| Signal and credit | Deliveries/s | Message p99; urgent p99 |
|---|---|---|
| The hops' marks | Fell to 1,200 | 7% are missing; 2.0 s |
| And each link's excess delay | Fell to 2,550: the link's baseline absorbs a standing queue within seconds | |
| The round trip of the recipient's links above its minimum; equal credit | 3,900 to 4,600. The drones with the most senders kept the whole backlog | About 11 s; 0.16 s |
| **The same, proportional, and more credit for older messages** | 4,040 to 4,940 | 5.5 s; 0.16 s |

The sender then stopped pushing the predecessors of an urgent message that its drone pushes anyway, which had been 6% of the deliveries. [Later figures](#further-measurements-at-59d20f02) cover three seeds.
A step to 20,000 messages a second for 3 s still halves the post's rate for 7 s, because the windows open before the first credit returns. It then takes 5,300 a second.

## Processors and narrow radios

The ten overload trials of the test suite needed three corrections. With the first two designs, 16 further seeds from 520000 passed, with 99.0% and 98.7% of the throttle's jobs.

| Seed | Failure | Correction |
|---|---|---|
| 13, 18011 | 85% and 76% of the best goodput, on a narrow access radio | Count the headers, and fall to the lowest share when jobs are shed: 90% and 82%. A share of 4% instead of 5%, and one flag in the reports instead of a Wait for each message: 90% and 88%. Later changes took the second to 84%, so the share is now 3% |
| 17 | 4 or 5 of 261 jobs were refused 14 s after the overload, when the backlog had raised the lag again | Slower growth did not help. A backlog now yields at half of the lag: none |

## Wrong guesses

- That a wait could simply be long while the link lasts. A drone can drop a reported submission whose predecessor it lacks, and 2,000 messages of a relaunch then waited 24 s. The drone now cancels the wait.
- That a guaranteed rate is harmless as a floor of the window. A saturated access radio guarantees hundreds of messages a second, and opened the windows of `wifi-overload.yaml` from 10 to over 30.
- That a cap on the growth by the drone's own busy share would prevent the overshoot. It did, and gave the drones of the command post a p99 of 11 s on a healthy mesh.

## What stands in the way

[The deferral](congestion-deferral.md) has since ended the following collapse.

**`wifi-overload.yaml` still collapses, and does not recover within 30 s** (seed 9401, 60 s). Before the surge, 99.4% of the jobs are on time and the messages keep up. In it, the windows close within 4 s, and 37 jobs a second
are on time. But the jobs' copies alone collapse the 20 MHz mesh. 30 s later only 70% of the jobs are on time, about 60 messages arrive in a second, and urgent ones take over 15 s. New messages are then a small part of the mesh's datagrams:

| Relayed on the mesh, 28 s after the surge | Hops/s | KB/s |
|---|---|---|
| Custody, mostly queries to holders that are no neighbors | 11,900 | 1,536 |
| Announcements, probes and their replies | 6,600 | 595 |
| Deliveries and receipts | 1,800 | 494 |
| Floods, probably mark queries | 5,100 | 183 |

Routing meanwhile counts 4,600 detours and 3,500 reroutes a second. The next step is to apply the same load signal to custody's queries and third copies. I did not, because their timing decides the promises about repairs.

Past the capacity, a drone in the middle has a loaded link on every path, and falls to its guaranteed rate while those at the edge keep ten times as much. Messages also yield to the copies of jobs, which share no such signal.

## The first window

It ran until 52a536b7, only on Wi-Fi. Its small overload is `wifi-small.yaml` on the profile `europe`, seed 1, for 30 s: 4 jobs and 60 messages a second, and 56 and 940 more from 5 to 15 s.
With the throttle alone, a 50% larger surge at 17429763 still lacked 35% of its messages 60 s after the load. With the window, at 52c4f622, all 11,195 messages arrived, the last 34 s late.

### Options

| Option | Verdict |
|---|---|
| Longer intervals from the drones | A sender hears of one after 1 to 2 s, by when the swarm has sent seven messages from each of 2,500 handhelds. That is half a minute of the capacity. Not built |
| A window at each sender | One message from each is already several times what `europe` carries. Not built |
| Credit from each recipient | It protects a busy recipient, which requests already do. The mesh between all pairs is the bottleneck. Not built |
| **A window at each drone, freed by receipts, and a stop for the senders whose submissions wait** | It acts within one receipt, needs no estimate of the capacity, and the excess crosses access once |

### Which signal shrinks the window

| Signal | Result |
|---|---|
| The wait of the drone's own frames | Rarely fired. In a collapse a few drones between hidden senders wait 20 s, while the median link waits under 200 ms. Only 68 of 589 submissions a second were held back |
| And each overdue receipt, with a stop for senders whose second copy is slow | Submissions fell from 589 to 227 a second, and their timeouts from 200 to under 50. The slowest urgent percent fell from 19 to 8 s |
| And the busy share of the mesh, which all drones within 5.8 km see alike | Below |

These are 5,000 messages a second on `wifi-two-radio.yaml` for 14 s without jobs, twice its capacity, at 44ae1a9c.

| Busy limit; for a backlog | Relayed datagrams/s | Delivered/s | Mean wait in the mesh radio, ms | Retried packets | Wait of urgent frames, ms |
|---|---|---|---|---|---|
| None | 24,841 | 2,583 | 329 | 46% | 65 |
| 70%; 60% | 27,543 | 2,439 | 256 | 43% | 32 |
| 55%; 45% | 29,915 | 2,189 | 111 | 33% | 13 |

Without a limit the mesh relays less, and delivers more only because near messages pass far ones. 5,000 messages a second on `three_radio` were healthy at 65% busy, so the limit is **72%, and 55% for a backlog**.

I suspected that the backlog's limits starve a mesh that has recovered. They do not. These are `wifi.yaml` with 150 jobs and 2,500 messages a second for 16 s and a drain of 6 s, seed 901, at 369bbdcf.

| Wait and busy limits; for a backlog | Delivered of 40,000 | Jobs on time | Urgent p99, s |
|---|---|---|---|
| **200 ms, 72%; 30 ms, 55%** | 23,344 | 97.8% | 1.4 |
| 200 ms, 72%; 100 ms, 66% | 22,797 | 97.8% | 1.7 |
| 100 ms, 62% for both | 21,607 | 99.2% | 1.1 |

The last is better for jobs, but a healthy mesh at 100 jobs and 1,667 messages a second is already 57 to 60% busy.

### Retries

With the window closed, `wifi-overload.yaml` still sent 2,607 announcements and 1,713 probes a second, because the retry budget allows 64 for each drone and 8 for each handheld. On a contended channel a drone now leaves the delay of one hop between
unanswered retries, and a handheld three timeouts. An answer returns that time. I did not measure this by itself.

## Further measurements, at 59d20f02

Five senders of 48 KB messages give one recipient 75 to 78% of its link's nominal rate on seed 1, whether they offer 0.8 or 2 times that rate.
On `relaunch.yaml`, seeds 7601 to 7603, 99.78 to 100% of the jobs are on time, and 99% of the urgent messages arrive within 2.6 s of the return. `hot-post.yaml` has a p99 of 1.6 to 3.5 s on seeds 7701 to 7703.

The next run offers 20 times the normal message load to ten drones with 8 Mbit/s access radios. On seeds 1 to 6, urgent messages have a p99 of 0.4 to 0.9 s, all messages one of 15 to 18 s, and 85 to 93% of the jobs are on time.

```sh
swarmnet simulate small-host --seed 1 --duration 8s --job-rate 8 --message-rate 6660 \
    --set radio.handheld.rate_mbit=8 --set radio.handheld.range_m=2000
```
