# The standby that overhears

**Problem.** Every input crossed the air twice. With 300 jobs/s and no messages, the second copies were 220 Mbit/s and 90% of the third channel's airtime. On `two_radio` they took the mesh from the messages:
at 150 jobs/s and 1,000 messages/s, 72% of the jobs were on time and 40% of the messages arrived. [The manual](../docs/overhearing.md) describes the result.

The runs are `swarmnet simulate scenarios/SCENARIO.yaml --seed 9401 --set drain_s=3` with the stated rates, for 10 to 25 s. Each is one seed, so under half a point is noise. Other layers changed between the tables; compare only within one.
*Forwarded* is the chunks between drones as a share of those uploaded.

## The protocol

| Decision | Chosen | Rejected, without a run |
|---|---|---|
| Who encrypts | The transfer layer, under a key of one upload. The link layer only authenticates such a datagram. The second tag costs 16 bytes of every chunk, or 0.1% more bytes for headers | A key of the session for bulk: its holder could forge link packets of the handheld, and move the anchor's replay window |
| When the partner trusts a chunk | Once the whole input has the handheld's digest | At once. A scan or a disk write could not be taken back |
| Repair | A bitmap, and then exactly the missing chunks | Blind Reed-Solomon parity. It saves one round trip, but the share varies too much: in one run, 11% of the uploads with a predicted 90% were almost not heard, and the mean was 51% |
| When the partner is chosen | Before the upload, from positions | After it, by reports. Every listener would need the key and a frame of its own |
| The offer's race with the first chunks | A ring of the last 256 sealed chunks | Delaying the grant by a round trip between drones |

The prediction is right on a quiet channel and too high on a busy one, where the short frames of hidden handhelds decide:

| Predicted margin above the rate's SINR, dB | 0 | 2 | 4 | 6 | 8 | 10 |
|---|---|---|---|---|---|---|
| Predicted share | 25% | 50% | 75% | 90% | 97% | 99% |
| `europe`, 30 jobs/s, 20% busy | 51% | 57% | 79% | 90% | 92% | |
| `two_radio`, 150 jobs/s, 40% busy | 12% | 34% | 40% | 51% | 71% | 85% |

**The rate limit** gains little. On `two_radio` with 1,500 messages/s, it lowered the forwarded share from 66 to 60%, and the jobs on time were equal. On `europe`, pricing the upload's airtime at 2 instead of 6 gave 48 instead of 63%, for 12% more upload airtime and no more jobs.
A limit of MCS 0 is excluded: its packets last 1.8 ms, and in the traces of two slow uploads a third or more of such frames failed, on channels that were under 20% busy.

## Which drones share a channel

`wifi.yaml` at 300 jobs/s without messages, with one upload at a time and no isolation term. The hexagons with 11 channels were assigned at the start, which no flying swarm can keep up, because four channels need 60 s of radar detection.

| Plan | Forwarded | On time | Uploads' frames at once |
|---|---|---|---|
| A lattice by ID, without neighbors on one channel | 99% | 98.9% | 13.2 |
| Hexagons of 2,100 m by position, 11 channels | 51% | 96.5% | 13.4 |
| The same with drones 8 dB louder, so that all handhelds of a region hear a CTS | 52% | 95.3% | 13.6 |
| The same without any rate limit | 66% | 97.1% | 12.1 |
| Hexagons of 2,100 m by station, which never change | 65% | 98.7% | 14.1 |
| Hexagons of 1,500 m by position | 59% | 99.6% | 13.0 |
| Drones on the radar channels keep the lattice; the others follow a map of 7 channels | 79% | 98.7% | 13.4 |

Before overhearing, and with two uploads at a time, hexagons of 2,100 m had 81% on time with 7 channels and 93% with 11, against 97.5% for the lattice.

**The wrong guess** was that a region would carry more than separate cells, because its drones sense each other and the next region is 5 km away. Its handhelds do not sense each other, and all their short frames now arrive as loudly as the upload.
So three radios keep all 11 channels and form [pairs by ID](access-airtime.md). Their mates are about 1.2 km apart, which the visits correct. With 2,000 messages/s, for 25 s:

| Three radios | Forwarded | On time |
|---|---|---|
| Pairs | 73% | 99.84% |
| Visits within 550 m | 61% | 99.41% |
| **Visits only between lightly loaded cells** | 65% | 99.75% |
| The same, and a drone of an overloaded pair moves to a free channel | 66% | 99.68% |

The jobs that the visits lost were in a few groups whose channel stayed 70% busy, and not at the changes of channel: 1 of 69 jobs around a change was late or refused. Visits within 800 m in groups of four gave 56% against 59%, and 98.8% against 99.5%.
A bonus of up to 4 dB in the handheld's choice, for a drone whose mate would overhear it, gave 70% against 73%, and 98.9% against 99.4%.

Without radar channels, the map beats pairs with visits. On `wifi-two-radio` with 1,500 messages/s it had 99.0% and 99.5% on time against 95.8% and 98.8% (seeds 9401 and 9403), and forwarded 55% against 59%. On `europe` they were within the noise.
Unlike the [negotiated changes](access-channels.md#changing-channels-tried-and-removed) that failed, it needs no neighbor's choice.

A region has a random number of drones, and six or seven overload it. On `wifi-small` with `two_radio` and 400 messages/s (seed 9402, 40 s), the fixed map had 96.9% on time. With the busy share in a region's distance it had 98.95%, with twice that weight 98.55%, and plain pairs had 99.95%.
That swarm's mesh is a quarter busy, so it gains nothing from overhearing.

## Cheaper ways to the rest

**The access channel between drones.** The drones of a region can reach each other on their access radios, and the link layer already had a second radio for a session.

| Load | Jobs on time, and messages delivered: without | With |
|---|---|---|
| `two_radio`, 150 jobs/s and 2,000 messages/s | 86%; 44% | 97%; 87% |
| `europe`, 30 and 500 | 77%; 45% | 82%; 68% |

It takes airtime from the uploads, whose retries rose from 29 to 43%. A link that prefers it by 5 dB more delivered all messages, and had 91% of the jobs on time. Raising the drone's power during a burst, to an SNR of 10, 16 or 22 dB, changed nothing, so that was not kept.
RTS and CTS before a drone's long frames lowered the access channels' airtime by 6%, and raised the jobs on time from 96.6 to 98.1% at 2,500 messages/s. Paths of up to 850, 1,200 and 1,500 m delivered about 50, 72 and 80% of those messages.

**Fewer urgent frames.** The receipt and the anchor's own sync need not reach a standby at once. Holding them removed 515 of 2,385 urgent frames a second between drones at 300 jobs/s, and the median rose from 359 to 378 ms.

**Nearer partners.** 2.5 times the cost of distance forwarded 62% instead of 67% at the whole load, and carried no more jobs or messages.

**More overhearing where the mesh is worst.** At 280 jobs/s and 3,500 messages/s, most refusals come from a few drones in the middle, whose copies get 10 to 35 Mbit/s. Adding their interval between grants to the cost of a copy, and visiting within
900 m on a mesh that is 60% busy, forwarded 62% instead of 64 to 67%. The jobs on time went from 96.4 to 94.6% and from 99.0 to 99.4% (seeds 9461 and 9462), so that was not kept.

## What stands in the way

- **Only 32 to 45% of the chunks are overheard,** against 56 to 67% in the prototype, whose groups were 20 s old and used the radar channels freely. Here about half of the uploads have a listener on three radios, and it hears two thirds of each.
- **More overhearing no longer helps `wifi.yaml`.** At its whole load, 57% forwarded instead of 67% gave the same jobs on time (96%), and 61% of the messages instead of 65%.
- **The access channels are the limit of the jobs** on `wifi-incompressible` and `wifi-two-radio`. Of the granted jobs that were never stored, 57 of 73 and 43 of 43 had an upload that took over 0.9 s or did not end. In the logs, most came from handhelds over 800 m away, in busy cells.
- **A job still costs about five small frames between drones.** An offer that waits for the end of the upload could carry the request for the bitmap, and its answer the lease. That would delay the division of the work, and is untried.

## With and without overhearing, at b34d1c4a

Each row is one simulated run of 150 drones. *Forwarded* is the chunks between drones as a share of those uploaded. The last column counts the messages that had arrived by the end of the drain.

```sh
swarmnet simulate scenarios/wifi.yaml --seed 9461 --duration 20s --set drain_s=5 --job-rate 300 --message-rate 3000 --set tuning.wifi.disable_overhearing=true
```

| Scenario | Jobs/s; messages/s | Forwarded | Jobs on time | The same without overhearing | Messages delivered: with; without |
|---|---|---|---|---|---|
| `wifi` | 300; 3,000 | 68% | 96.2% | 90.9% | 97%; 86% |
| `wifi-two-radio` | 150; 1,500 | 58% | 99.3% | 75.1% | 96%; 30% |
| `wifi-europe` | 30; 150 | 60% | 99.8% | 56.7% | 100%; 42% |
| `wifi-incompressible` | 70; 1,167 | 75% | 99.3% | 97.2% | 100%; 100% |

On real processes (`swarmnet bench scenarios/wifi-small.yaml --seed 9451 --duration 25s`, a 32-core host), partners overheard 82% of the chunks of the uploads to which they listened. All 1,220 jobs were on time, with a p99 of 635 ms.
