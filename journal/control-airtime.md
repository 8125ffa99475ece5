# What a loaded mesh sends besides payload

**Problem.** The mesh channel limits the messages of all three Wi-Fi profiles. The guess was that acknowledgements, receipts, link lists and the directory take much of it.
A temporary counter summed the datagrams that drones gave to links between drones, once for each hop.

`wifi-europe.yaml` at its full load, 30 s, seed 12003. Its mesh is the narrowest, so the periodic traffic weighs most there.

| Kind | KB/s | Hops a second |
|---|---|---|
| Second copies of jobs | 2,087 | 1,570 |
| Deliveries, of which the bodies are 79% | 914 | 2,540 |
| Link lists | 134 | 810 |
| Receipts | 84 | 2,370 |
| Custody | 68 | 410 |
| News of the directory | 63 | 750 |
| Registrations | 62 | 560 |
| The mission log's comparisons after the start | 51 | 630 |
| Duplicate keys, all hands and the rest | 70 | 520 |

Telemetry and presence send nothing. By airtime, frames of messages take 38% of the channel, copies 35%, frames of control alone 5%, the link's acknowledgements and probes 5%, and beacons 4%.
The periodic traffic does not depend on the load, so at 250 jobs a second on three radios its 0.4 MB/s are 6% of the 7 MB/s of messages.

**The result is that this is no lever for the targets of 150 drones.** Without any list, record and comparison, the mesh would have about 13% more room on Europe's channels, and 6% on three radios.

| Option | Result |
|---|---|
| **The first repetition of a registration waits 0.1 s for each drone** | 242 instead of 376 registrations a second in the first 30 s, and 48 instead of 62 KB/s. Jobs and messages are unchanged within the noise |
| An idle link is refreshed every 4 s instead of 2 s on a busy channel, unless its neighbor is silent | 278 instead of 280 control frames a second. Under load, 80% of the updates already leave with a batch of messages, and 4% are refreshes. Dropped |
| After a blockage, a link repeats only the lists since its last acknowledged update | 134 KB/s either way. Dropped |
| Handovers are announced only near by | Not built. It would save about 50 KB/s. An anchor that is wrong by 1 km lengthens a far path by about 1%, which costs as much on three radios |
| Each list crosses only a tree | Not built. 37% of the lists that arrive are duplicates, which is 50 KB/s. [A tree loses lists](idle-traffic.md#options-that-were-not-built) |
| Receipts wait longer for a frame | Not built. It would save at most 5% of the airtime, and delay the feedback of flow control by seconds |
| A shorter trace in the relayed header | Not built. It is 2% of a delivery and its receipt, and the trace is what ends loops |

Needless retransmissions are small too: in the baseline at 250 jobs a second, 117 duplicate segments a second arrive, among over 50,000 packets.

What remains is payload: the number of hops, and the 35% of packets that collide. In [a large swarm](large-wifi-swarm.md) the directory does matter.
