# The capacity with only what Linux allows

**Problem.** The profile `three_radio` has [advantages that field mode lacks](field-radios.md#what-linux-does-not-offer), and no figure said what they are worth.

`scenarios/variants/wifi-linux.yaml` removes those that the model can express:

| | `wifi.yaml` | `wifi-linux.yaml` |
|---|---|---|
| Access channels | 11, four with radar detection | 7 |
| A drone's power on channels 36 to 48; a handheld's | 23 dBm; 23 dBm | 17 dBm; 20 dBm |
| Mesh; third radio | 27 dBm; 24 dBm | 24 dBm; 18 dBm |
| Contention windows | The node's, up to 1,023 slots | The driver's |

The channels are those that `swarmnet plan` writes for three radios in the United States. No key could keep the driver's windows, since `min_window_slots` sets one category, so `tuning.wifi.disable_contention_windows` is new.
The variant still has no 802.11 beacons and no peering frames, its settings change at once, and each packet has its own signal level.

## The collapse without wide windows

The runs are `swarmnet simulate scenarios/variants/wifi-linux.yaml --seed 12001 --duration 20s`, with 16.7 messages for each job and 4 to 6 s of drain, one run each.
At a851817e, 80 and 100 jobs a second kept all limits. At 130 both channels between drones collapsed: collisions took the mesh's messages from 33 to 16 Mbit/s, and 46% of the messages arrived.

| Jobs/s | RTS above, bytes | Coverage class: mesh; third | Other | Jobs on time | Messages delivered | Their p99 |
|---|---|---|---|---|---|---|
| 130 | 3,000 | 5; 5 | | 97.0% | 48% | |
| 130 | 3,000 | 5; 5 | No MCS 0 | 96.9% | 38% | |
| 130 | 100 | 5; 5 | | 95.7% | 70% | |
| 130 | 400 | 5; 5 | | 98.5% | 97% | |
| 130 | **1,000** | 5; 5 | | 99.3% | 99.99% | 6.0 s |
| 130 | 1,000 | **15; 10** | MCS 3 on the mesh | 99.6% | 100% | 4.3 s |
| 135 | 1,000 | 20; 12 | | 99.3% | 99.99% | 4.7 s |
| 135 | 1,000 | 20; 12 | MCS 3 on the mesh | 99.5% | 99.97% | 6.7 s |
| 150 | 1,000 | 15; 10 | | 98.5% | 99.0% | |
| 150 | 1,000 | 50; 30 | | 96.0% | 78% | |

A lost RTS lowers no rate, which ends the feedback. But each one uses an attempt of all its packets, and narrow windows spend those quickly, so RTS for small frames loses packets.
The coverage class lengthens each slot by 3 µs, which spreads the senders as a wider window does.

**Wrong guess: that class 50 would restore the whole window.** It had the fewest collisions, but delivered less. The likely cause is that the fixed wait before each frame grows with the slot too.

## Chosen

A radio between drones that has no contention windows translates the window that the node asks for: a class of 0.75 times its square root, up to 24, and from 255 slots RTS above 1,000 bytes.
It thereby follows every rule that widens the windows. Field mode always does so. No real driver has been tried with these classes.

| With the driver's windows, 20 s | Before: on time; message p99; urgent p99 | After |
|---|---|---|
| `wifi-linux.yaml` at 120 jobs/s, unused seed 12006 | 96.9%; 52% undelivered; 0.56 s | **99.7%; 2.2 s; 0.45 s** |
| `wifi-europe.yaml`, seed 12002 | 98.7%; 1.9 s; 3.2 s | 99.5%; 1.9 s; 0.37 s |
| `wifi-small.yaml`'s layout and load on Linux's channels, seed 12005, 15 s | 92.6%; 7.0 s; 3.3 s | 92.6%; 4.3 s; 0.22 s |

The capacity is thus about 120 jobs and 2,000 messages a second. Above that the mesh channel limits the messages: it is 46% busy at 150 jobs a second, and the third channel 19%.
At 651c5d00, on the unused seed 12013 for 30 s, 120 jobs a second kept all limits (99.2%; 2.4 s; 0.41 s), and 130 did not (98.7%; 2.7 s; 0.41 s).
