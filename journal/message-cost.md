# What a message costs

**Problem.** CPU had to halve, and the profile was flat. A packet costs about 20 µs at each end in real processes, a sync about 130 µs, a
key agreement 58 µs, an allocation about 0.05 µs. So only counts matter.

Method: the simulator, a quarter of `peak.yaml` (38 drones, 1,250 messages/s, no jobs), 8 s, less the same run without messages.
Delivery and receipt cross 1.25 relays each there, and 3 at full size.

| Per message | Floor | Before | After | Time after |
|---|---|---|---|---|
| Packets with data | 8.5: submit, offer, confirmation, report, and 2.25 hops each for delivery and receipt | | | |
| All packets, with link acknowledgements | 8.5 if all were piggybacked | 17.4 | 15.7 | 630 µs |
| Syncs (handhelds share theirs 50 to a process) | 4 writes, batched | 1.91 | 1.31 | 170 µs |
| Key agreements | 2 at a first contact of two handhelds, 2 of custodian and recipient | unchanged | | up to 230 µs |
| AES-GCM operations | 2 for the content, 4 end to end, 2 a packet | unchanged | | about 10 µs |
| Allocations, with the load generator's | | 299 | 302 | 15 µs |

The floor is about 340 µs of packets; the rest is link acknowledgements. The cost of a message did **not** halve: it fell by about 15%.

| Change, measured alone | Gain |
|---|---|
| The primary's state and the release ride on the next datagram to the partner | 17.35 to 16.44 packets (with the new link layer) |
| The acknowledgement waits up to 40 ms for the receipt | 16.44 to 15.38 packets |
| A drone writes ordinary messages at most every 50 ms; that wait shrinks to 20 ms | 1.94 to 1.31 syncs, 0.3 more packets; 0.087 to 0.084 modelled cores per drone on `third.yaml`. Delivery is not delayed |
| No ping to a linked partner during a normal upload, and no repeated query before its end | Per job, 1.07 to 0.01 pings and 2.06 to 1.04 queries |

Tried or considered, and not taken:

| Change | Why not |
|---|---|
| Link acknowledgements of messages after 25 ms instead of 10 | 15.4 to 13.8 packets, but p99 at peak rose from 144 to 158 ms, past the target |
| Another X25519 library (CIRCL) | 35 µs instead of 58, about 1.5% of all CPU, for a second cryptography dependency |
| Deliver first, and replicate only what has no receipt after 100 ms | About a third of the cost by the counts above. But nine messages in ten would never be acknowledged, which changes what the benchmark counts |

## With survivor reports

With the load of `reports.yaml` on ten real drones, the message, custody and attachment packages took about a tenth of a drone's profile and 6% of the
handhelds'. Encoding and scaling previews and crops took about half of the latter. In the full-size simulation, the largest single cost in these packages was the
key agreement of a first contact. The only needless datagram that I found is the custodian's delivery of a report to its own sender, at most 4% of the deliveries. It
stays, because its receipt releases the copy.

Seed 41 has 99.4% of its jobs on time for another reason. In its first 12 s, drone d149 is 1.5 to 1.7 km from the nearest drone and has no mesh link, even
without load. It is the only drone in range of a camera, whose jobs are refused with `no_standby`, as P1 demands. On stable links, 99.95% were on time.
