# Blockages that the radio reports

**Problem.** A link noticed a blockage about 1.2 s after an ordinary datagram, because the acknowledgement of a batch may be 700 ms late. Meanwhile it gave the radio further batches, each of which was tried eight times.

**Decision.** The mesh and third radios report a packet that has used all its attempts, and the report starts the link's probes. A reported link is then probed every 350 ms instead of every 150 ms.

## What Linux gives

`NL80211_STA_INFO_TX_FAILED` counts the failed packets of one station (`include/uapi/linux/nl80211.h`). mac80211 raises it, and the count of retries, only in the status of a finished frame (`net/mac80211/status.c`).
The model therefore reports nothing before the eighth attempt, and then only at the next poll, which comes every 25 ms. Its physics are unchanged.

Field mode queries the peers to which it has sent in the last 2 s, about ten, because a dump has a hundred stations for each radio. A test checks the request and the decoding against a simulated nl80211. **It has not run on a card or on hwsim.**

## Measurements

These are runs of `routing-study -mesh DATAGRAMS -copies 400 -duration 20s` on `wifi-mesh.yaml`, with the seeds 12001; 12002. Airtime is the mean number of frames on the mesh channel.
Two runs of similar code differ by 0.05 in airtime and by a third in the p99, so only the urgent and the copies' columns show single steps clearly.

| Datagrams/s | Version | p99, s | Urgent p99, ms | Copies' p99, ms | Airtime |
|---|---|---|---|---|---|
| 12,500 | No reports | 3.6; 2.9 | 586; 414 | 1,274; 756 | 1.50; 1.34 |
| | A report starts the probes | 3.9; 3.3 | 390; 236 | 530; 534 | 1.49; 1.48 |
| 13,500 | The same | 8.8; 3.2 | 372; 280 | 884; 666 | 1.67; 1.48 |
| | **And a probe every 350 ms** | 5.8; 2.7 | 310; 310 | 622; 546 | 1.60; 1.39 |
| | Every 600 ms | 6.7; 3.1 | 342; 272 | 594; 744 | 1.60; 1.45 |
| | Every 350 ms, and the report counts as the first probe | 7.8; 3.1 | 290; 222 | 716; 620 | 1.57; 1.47 |
| | For comparison: no blockages | 1.9; 1.9 | 136; 118 | 228; 288 | 1.28; 1.24 |

With a storm that breaks 30% of the links for 5 s (10,000 datagrams and 330 copies a second, 28 s), the change cut the datagrams that were over 5 s late at the end from 7.7; 6.8% to 3.0; 0.15%, and the urgent p99 from 1.3; 1.0 s to 0.73; 0.58 s.

## Wrong guesses

- **That any report may start probes.** Beyond the coverage class a packet arrives, and its acknowledgement comes too late. Two such drones then probed each other for ever, with 1,000 attempts a second at 20 MHz, and the mesh collapsed.
  A report now starts probes only with data in flight, and once in 300 ms.
- **That blockages cost their time at the head of the radio's queue.** In a scratch copy of the model, the retries to a blocked peer got a window of 31 slots. The p99 was 6.0; 6.5 s, so nothing was gained.
- **That they cost the rate statistics.** Keeping blocked frames out of them gave 4.8; 3.1 s, and an airtime of 1.49; 1.43.

What they do cost is loud frames. The probes, and the last attempts of a small frame, go at 20 MHz. With blockages the same bytes crossed the mesh channel, but 76% of the packets arrived at each attempt instead of 83%.
Rate control then chose slower rates, which raised the airtime further. Faster detection alone added a third to the probes, and so gained no capacity until they were spaced.
