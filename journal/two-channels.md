# Two channels for batches and copies

**Problem.** The whole load of `wifi.yaml` needs about 85 Mbit/s of batches, summed over hops, and 150 Mbit/s of second copies after overhearing. Links moved to the third radio at random, while it had room.
[A schedule](scheduled-airtime.md) did not help.

The figures are from `routing-study -mesh DATAGRAMS -copies COPIES` on `wifi-mesh.yaml`, for 8 to 10 s. Each p99 is the mean of seeds 41 to 43, unless it says otherwise. Near the limit, 8% of load doubles the p99,
and differences under 15% are noise. Other layers changed between the rows, so compare only within one.

## What gained

| Change | Datagrams/s; copies/s | p99 without; with, s |
|---|---|---|
| Strong links take the third radio, which gets MCS 3 and a wider window (seed 41) | 13,000; 300 | 7.7; 2.1 |
| Bulk follows the same rule with a margin of 3 dB instead of 8 | 13,000; 300 | The same; the copies' 1.6; 1.3 |
| A batch waits for 8 holds or 24 KB, instead of 4 or 12 KB. I chose 10 | 15,000; 300 | 3.6; 3.0 |
| Every probe is a broadcast | 15,000; 300 | 3.6; 3.4 |
| The mesh's window for bulk is 255 slots instead of 31 | 14,000; 400 | 9.9; 8.9 |
| Job signals and bulk are acknowledged within 250 ms. I kept only the signals | 14,000; 400 | 9.0; 6.6 |
| Twice the windows for batches, and for the third radio's bulk | 14,000; 400 | 6.6; 6.1 |
| MCS 0 to 2 on the mesh radio, instead of 1 to 3 | 14,000; 400 | 5.8; 5.3 |
| A quarter of the hold after a detour | 11,000; 250 | 2.5; 2.2, for 10% more frames |
| The [share of the hold](narrow-mesh.md) falls with the square of the path | 11,000; 250 | 2.2; 2.0, for 3% more |

Under load, 97% of the packets arrive on links under 500 m, 78% from 750 to 1,000 m, and 60% from 1,250 m. Short links tolerate four frames at once, and long ones little more than one. Hence the split by strength.
MCS 4 and 5 for drones with a very near neighbor saved 9% of the third channel's airtime with ideal nodes, and nothing measurable in the study.

In `wifi.yaml` at 160 jobs and 5,000 messages a second (seed 9401, 12 s, a drain of 5 s), the split raised the delivered messages from 77% to 96%, and lowered the jobs on time from 99.8% to 98.2%.
At the whole load (14 s), the masks, windows and acknowledgements gave 92% of the messages and 94% of the jobs. A run of 20 s without them had 65% and 96%.

The windows for bulk then trade jobs against messages. These are single runs of 20 s at 225 jobs and 3,750 messages a second, seed 9411:

| Slots on the third radio; on the mesh radio | Jobs on time | Message p99, s |
|---|---|---|
| 255 to 1,023; the same | 98.2% | 3.1 |
| 255 to 511; the same | 98.5% | 3.4 |
| **255; 127 to 255** | 99.5% | 3.9 |
| 127 to 255; 63 to 255 | 99.5% | 3.7 |

## What did not

| Idea | Result |
|---|---|
| Longer hops: two hops' cost at 1,200 or 1,400 m | 3.6 and 4.1 s against 2.6. Shorter ones were worse too |
| A cost that grows with the number of drones in sensing range, so that paths avoid the middle | 2.5 against 2.7 s, for 11% more hops. No gain in `wifi.yaml` |
| Costs that follow the shadowing more closely | 4.3 against 3.6 s |
| Earlier acknowledgements, to detect blockages sooner | 3.3 against 2.6 s at 400 ms instead of 700 |
| RTS before every frame | 11 against 2.6 s |
| A slack byte in each datagram, which each hop charges for its hold | 8% better than the share by the path's length, which needs no byte and no state |
| Beacons every 2 s | 5% less airtime on the mesh, but staler loads for the choice of a partner |
| With ideal nodes: less power for near pairs, a second queue for half of the links, separate times for copies and batches | No gain, or worse |

**Default windows.** Linux refuses contention windows on an 802.11s interface. With the driver's defaults on both radios, 11,000 datagrams and 250 copies a second had a p99 of 2.8 to 6.9 s instead of 2.2 to 2.7, and 52% retries instead of 21%.

## What stands in the way

The two channels together carry about 210 Mbit/s.

- **Rate control parks links at 20 MHz.** After a few failures its estimates of the wide rates stay low, and only every 17th frame tries one. A frame at 20 MHz is four times as loud on the primary channel.
  Weighted so, such frames were 39% of the third channel's interference and half of the mesh's. MCS 0 in the mask halved their amount. As a diagnosis, I forbade them in a scratch copy of the model:
  14,000 datagrams and 400 copies a second then had a p99 of 2.5 s instead of 8.9. nl80211's rate mask cannot exclude a width. [Further masks and faster sampling](long-copies.md#what-did-not) did not help.
- **Blockages** cost about a quarter of the capacity. At 9,000 datagrams a second on one channel, the p99 was 4.5 s with them and 1.9 s without, and that of urgent datagrams 0.5 to 1.4 s against 0.08 s.
  A frame for a blocked link also occupies its queue for eight attempts, about half a second in the middle of the area.
- **Small urgent frames.** With ideal nodes, 1,200 a second raised the third channel's airtime by 23%.
- **Copies of isolated drones.** They are about a tenth of the copies' bytes, and take a fifth of the mesh channel.

Without flow control, an overload feeds itself through the first of these: at 14,000 and 300, one run of 24 s lost 40% of the mesh's goodput.
