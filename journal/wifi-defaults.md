# Default settings of the Wi-Fi radios

**Problem.** The [baseline](wifi-baseline.md) needs the plainest settings with which the untuned protocol works. The plainest of all, one channel for each role at full power, finishes no job.
With 25 drones and 417 handhelds, handshakes take 73% of the access channel's airtime, and the channel does not recover even with no load.

The link layer starts a session with every node whose beacon it hears, and a beacon carries 3 km. Each weak pair costs up to eight slow frames a second, from senders that do not hear each other.
The collisions make links expire, and their probes add to the load.

## Access

These are single runs of 20 to 30 s at about 2 jobs/s, on 25 drones. They precede the [review's corrections](wifi-model-review.md).

| Option | Jobs on time |
|---|---|
| Full power, with coverage classes of 8 and 10 | 0% |
| A handheld window of 255 or 1,023 slots | 0% |
| 12 to 17 dBm, with or without RTS | 0 to 16% |
| RTS before every unicast, at full power | 0% |
| Only MCS 3 and above | 0% |
| Discard every broadcast below −76 or −80 dBm | 0 to 12%. Links flap at the threshold |
| Discard every broadcast below −72 dBm, with RTS | 84% |
| Discard only those of non-peers below −69 dBm, with RTS | 97 to 100% |

Only the threshold helped, so `radio.Settings` has one, with the meaning of 802.11s's `mesh_rssi_threshold`. A node could apply it itself, from each packet's signal level.

**The threshold is a tuning, and it sits beside a cliff.** With 25 drones, −71 dBm gave 96 to 100% at 3 jobs/s, and −73 dBm gave 3 and 23%. With 150 drones, −70 dBm at the handhelds already doubles the access channel's busy time, to 73%.
The default is −69 dBm, 90 dB below the radio's power, which costs 1 to 2% of the jobs as `no_coverage`. At −71 dBm, `wifi-small` was slightly better, and `wifi` had 12 to 19% on time at 1 job/s instead of 60 to 87% (in runs of 60 and 30 s).

## Mesh

With 150 drones, beacons alone keep the mesh channel over half busy, since every drone senses all 500 a second. These runs have 3 jobs/s for 10 s on seed 1, or 1.5 jobs/s for 20 s on seed 101.

| Threshold; other settings | Seed 1 | Seed 101 |
|---|---|---|
| −73 dBm; window 255 | 4% | |
| −68 or −69 dBm; window 63 or 127 | 12% | 23% |
| −66 dBm; window 63 | 60 to 80% | 57% |
| **−64 dBm; window 31, no RTS** | 96% | 73% |
| −62 dBm; window 63 | 72% | |
| −68 dBm at 23 dBm; window 63 | 96% | 60 to 67% |
| 20 MHz at 14 or 20 dBm, with RTS | 28 and 56% | |

More neighbors mean more control traffic. Fewer appear to leave gaps: the routers count tens of thousands of detours for a few hundred messages.

**Wrong guesses.** That lower power alone would do what the threshold does: it moves the weak links nearer, and hides more senders. That settings from 25 drones would hold for 150.
Putting control traffic into the voice category was not tried.
