# Settings of the mesh radio

**Problem.** At 6,000 datagrams a second, half of the mesh's frames were lost, and rate control fell to 25 Mbit/s on 80 MHz. Its last resort is 20 MHz, which is 6 dB louder on the primary channel and so destroys more frames of the others.

The figures are single runs of 10 s of `routing-study -mesh RATE` on `wifi-mesh.yaml`, seed 1, on the mesh radio alone. The link layer changed between the tables, so compare only within one. "Lost" is mostly late by more than 5 s.

## 80 MHz

| One change at 6,000 a second, with [costs by the square](mesh-topology.md) | Lost |
|---|---|
| None: 27 dBm, a window of 127, RTS above 3,000 bytes | 14% |
| 23, 20 and 17 dBm | 29, 40 and 44% |
| RTS before every frame; above 600 bytes | 5.0; 6.1% |
| No MCS below 2; below 3 | 18; 34% |
| **A window of 511** | **0.9%** |

| One change at 9,000 a second, with costs by the fourth power and a fixed window of 511 | p99, s |
|---|---|
| None | 6.1 |
| MCS 1 to 4; 0 to 3; **1 to 3**; 0 to 2 | 4.9; 5.0; **4.1**; 4.0 |
| A window of 1,023 | 7.5 |
| RTS above 1,200; above 300 bytes | 7.2; 9.1 |
| 40 MHz | 10.9, and 11% lost |

Near saturation, a window that doubles after a loss lost 0.07% against 0.9%, and no faster lane for full batches 4.2% against 10.3%. A coverage class of 4 that ignores the passive sessions was worse (9.1 against 4.1 s), and one of 9 no better.
With longer holds, [255 slots beat 511](burst-transport.md).

**Wrong guesses.** That less power gives more spatial reuse: it gives more senders at once, but energy detection then reaches hardly farther than a link. That the slow rates should go: it is the fast ones, whose retries cost more than their bytes save.

## What did not raise the capacity

Under overload the channel delivered about 6 MB/s, summed over the hops, with every setting. The drones in the middle sense it 70% busy, and get about 2% of the time each.

- **Windows by a drone's own wait, or by the number of drones that it senses:** 3.6 to 10% lost in eight variants, against 4.2%.
- **Time slots for batches by position,** with 9, 16 or 36 squares of 1.5 to 2 km and cycles of 250 to 360 ms. The best had a p99 of 4.4 s against 3.4 s, and those with windows below 127 collapsed. The middle squares need three times
  the mean slot, and their excess meets the next square's narrow window. The code was not kept.

## Europe's 20 MHz

At 17 dBm, energy detection reaches 1.6 km, so most senders are hidden. At 800 datagrams of 340 bytes a second, 8.8% were lost without RTS, and none with RTS above 200 bytes and half the link lists. A window of 2,047 lost 20%, because handshakes and acknowledgements timed out.

After a boot with 2,500 handhelds, the directory's news (13 MB) kept this channel collapsed, and the swarm was not ready after 15 s. With a control budget that falls as the channel fills, it was ready after 12 s.
The same budget starved the news on 80 MHz, where lookups rose sevenfold.

`wifi-europe.yaml` at half its load still had only 78% of its jobs on time. Wider windows for probes and urgent frames gave 84%, and rerouting only urgent datagrams at a stall 85%.
Most stalls there are false, and their probes and reroutes sustain the overload. Later runs (`--duration 12s --job-rate 15 --message-rate 250`, with maydays) measured each step again:

| Step | Jobs on time | Reroutes a second |
|---|---|---|
| Unpaced news, a batch window of 255 | 59% | 3,376 |
| The same, with a window of 511 | 94% | 1,553 |
| Paced news, a window of 511 | 81% | 2,581 |
| **The same, with paced registrations, and only urgent datagrams leave a stalled link** | **90%** | **158** |

With 140 jobs a run, differences under ten points are noise. No run delivered more than two thirds of its messages within the drain of 5 s.
