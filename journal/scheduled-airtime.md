# Scheduled airtime between drones

**Problem.** By carrier sense, the mesh radio of 150 drones carries about 50 Mbit/s summed over hops, with 40% retries. A central scheduler's roofline is several times that.

**Decision.** No schedule. With ideal knowledge it only equalled carrier sense at the latency that messages need, and gained 10 to 20% for second copies. The [slots of copies](copy-slots.md) are deleted too.
[Dividing the links between two channels](two-channels.md) gave more. The prototypes were not kept.

## What the model allows

| Quantity, mesh radio at 80 MHz | Value |
|---|---|
| SNR at 1 km; its deviation by shadowing and fading | 19 dB; 2.8 dB |
| Rate times length of a link alone, with 3 dB of margin | About 175 Mbit/s × km, from 1 to 3 km |
| Range of energy detection; of a preamble on a silent channel | 2.3 km; 5.8 km |
| A batch of three packets; preamble, acknowledgement and the least back-off | 0.35 ms; 0.37 ms more |
| Selected links, both directions | 660 |

A link of 1 km keeps its rate only if the next sender is 8 km away, so two or three groups can send at once. Each group's channel is idle for half of its turn, between its frames.
Carrier sense fills those gaps with other senders. A schedule therefore needs longer frames to gain, and a longer cycle then adds its length to every second hop.

## In the product

Each drone got one turn per cycle. Its phase was its position along a Hilbert curve in a tile, weighted by all drones' true loads. Batches, bulk, acknowledgements and beacons waited for it.
These are single runs of `routing-study -mesh 9000 -duration 6s` on `two_radio`, seed 41:

| Cycle; tile; window | p99, s | Retries | Goodput, Mbit/s |
|---|---|---|---|
| No schedule; 255 slots | 3.7 | 32% | 46 |
| 200 ms; 6.5 km; 15 slots | 8.7, and 9% lost | 51% | 33 |
| 200 ms; 8 km; 63 slots | 5.4 | 40% | 41 |
| 400 ms; 6.5 km; 63 slots | 5.4 | 38% | 40 |

A radio cannot give packets back. Retries and slow rates made a turn last into the next ones, where the narrow window then caused more retries.

## With ideal nodes

A throwaway program drove the same radio model with perfect routes, free acknowledgements, no blockages, a slow ramp of the load, and turns that matched each drone's demand.
A drone also charged its measured transmit time to its next turn. Without that feedback, every schedule collapsed. At 13,000 datagrams of 260 bytes a second, on one seed:

| Design | p90; p99, s | Retries | Goodput, Mbit/s |
|---|---|---|---|
| Carrier sense, a hold of 600 ms | 1.8; 3.0 | 35% | 70 |
| Turns in 200 ms, tiles of 7 km, the best of 20 variants | 1.7; 3.5 | 27% | 77 |
| The same with tiles of 8 km | 2.2; 4.7 | 17% | 78 |
| Central packing, with 6.5 km between senders | 2.2; over 3 | 29% | 74 |
| Equal turns for all drones | Both over 3 | 20% | 66 |
| Carrier sense on a backbone with cells of 1.2 km radius | Both over 3 | 51% | 45 |
| Carrier sense with sweeps: links send in waves that travel east, west, north and south | 2.5; over 3 | 31% | 72 |

Sweeps fail because a wait for the channel makes a datagram miss its wave. With only the links over 850 m on the channel, the schedule and carrier sense again had the same p99, 2.0 and 1.9 s (three seeds).

Copies on the third radio, 400 a second of 64 KB, beside 1,200 small urgent frames (three seeds):

| Design | Frames at once | p50; p99, s |
|---|---|---|
| Carrier sense | 4.7 | 0.05; 6.2 |
| Turns by position in 200 ms, tiles of 5 km | 4.4 | 0.17; 2.9 |
| In 400 ms | 4.1 | 0.30; 2.0 |
| In 250 ms, by demand and with the feedback | 3.7 | 0.19; 3.6 |

All carried 179 to 188 Mbit/s. In `wifi.yaml` at 300 jobs and 1,000 messages a second (seed 9401, 12 s), the existing slots had 99.5% of the jobs on time against 99.6% without them, and added 42 ms to the median.

**Wrong guesses.** That a collision-free link would run at 175 Mbit/s: rate control and fading leave 100. That long hops are as cheap as short ones, since rate times length is constant: they need silence over twice the distance.
That the roofline's factor of six was mostly collisions. It also assumes no back-off, no latency limit, and the best power and rate for every frame.

**Not tried.** One frame for all neighbors, which the others overhear. It would need a quarter of the frames, and by estimate gain 1.5 times. Every drone would then decode all traffic within 2.6 km.
