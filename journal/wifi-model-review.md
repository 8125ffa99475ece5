# Review of the Wi-Fi model

**Problem.** The protocol will be tuned against the [Wi-Fi model](../docs/wifi.md). Wherever the model is easier than hardware, the tuning finds a gain that no drone will have.
A model that had written none of it read the code of 81945a10 against the specification: `testbed/model/wifi`, its glue in the simulator and the air processes, and the report.
The Linux facts are from copies of its source. Nothing was measured on hardware.

## Errors

Each was corrected before the baseline was measured. The tests are in `review_test.go`, and the last row's in `TestRadarDetection`.

| Error | Evidence | Correction |
|---|---|---|
| A radio resumed an A-MPDU after it had decoded another frame, and even after it had sent an acknowledgement. Monitors did too | 14 of 16 packets arrived, all after the interruption | The rest of the frame is lost |
| `max_control_fraction` counted only what one radio sent | It was 1.6% while 50 drones' beacons filled 82% of the channel | It includes what the radio hears |
| Voice was aggregated to 4 ms. Only control and urgent packets may use it, but a node labels its own packets | Bulk labelled as control took 98.5% of the packets from a best-effort sender, instead of 52%. Linux starts no block acknowledgement session for voice (`ieee80211_aggr_check`) | One voice packet a frame |
| A radar check never expired, so a drone could collect checked channels | After 10 minutes elsewhere, a drone sent on channel 52 within 250 ms. Outside ETSI's domain, Linux drops the check after 2 s (`REG_PRE_CAC_EXPIRY_GRACE_MS`) | It expires after 2 s |
| Handhelds could use a radar channel without a drone | Two handhelds alone exchanged packets on channel 60 | They need a drone to follow |

## Still easier than hardware

The specification allows or omits these. A gain that depends on one of them needs a test on a driver.

| In the model | On hardware | What could exploit it |
|---|---|---|
| Peering is free, and an idle peer is replaced after 1 s. 400 handhelds sent 1,200 packets to one radio in 12 s, without a drop or a further frame | 802.11s exchanges peering frames first, and drops all data from a non-peer, broadcasts included (`ieee80211_rx_mesh_check`) | A crowd on one drone, frequent handovers, and beacons to strangers |
| 802.11's own beacons cost nothing | The 250 ms of a channel change were measured with a beacon every 100 TU. At an estimated 0.25 ms each, 100 radios in range would fill a quarter of a channel | Every dense layout. **This is probably the largest omission** |
| Power, rate mask, windows and coverage class change at once, and without limit. The power alternated between 0 and 27 dBm in successive ticks | Each is a request to the driver, and often to its firmware | Power or rate for each packet, or schedules built from windows |
| The mean reported signal is exact, and links are reciprocal | Each radio has its own offset | Rate masks and power computed from the signal |
| A frame that is 3 dB above the rest captures a receiver at any time | Not checked | Short frames through hidden senders' traffic |
| A monitor decodes A-MPDUs while it serves. `overheard_fraction` counts any monitoring drone | Unverified | Unicasts as fast multicast; all drones monitoring to raise the figure |
| A node labels the kind and the control bytes of its packets | No equivalent | `frames_per_message` omits frames labelled as bulk or background, which include the distant copies of long messages |

The model is harder than hardware in that every packet waits up to 2 ms for its radio, which also blurs any schedule of airtime, and draws a back-off on an idle channel.
`handhelds_offline` leaves the radios sending and interfering.

## Checked and accepted

- **Figures:** channels, powers and EIRP of the three profiles; antennas, height, losses, exponents, fading and noise; all rates and their SINR; slots, windows, retries, frame lengths, queues and peers; the times of radar and of a channel change.
- **40 and 80 MHz.** Dividing the power among the 20 MHz channels gives the 3 and 6 dB, and the specification's sensing range of 5.8 km.
- **Interference** sums all senders down to 20 dB below the noise. A link that an event or a blockage breaks still interferes and is still sensed.
- **No profile has two radios of a drone in one band,** so the −56 dBm never apply. A test holds that.
- **Rate control** reads only acknowledgements. A node sees its packets, their signal levels, its surveys and radar notices, but no queue length, retry count or SINR.
- **`Settings.MinSignalDBm`** is not in the specification's list, but gives a node nothing that it could not do by filtering on `SignalDBm`. Its default is a tuning, though, and decides the baseline.
  The table is from 10 drones and 150 handhelds on `two_radio`, with 0.5 jobs and 10 messages a second for 14 s, at one seed and before the corrections.

| Threshold on access | Jobs on time | Message p99 | Busiest drone's channel |
|---|---|---|---|
| −69 dBm, the default | 5 of 7; the others had no coverage | 17.7 s | 10% |
| −76 dBm | 4 of 7 | 3.1 s | 61% |
| −82 dBm | 0 of 7 | 26.6 s | 90% |

**Wrong guesses.** Spreading bulk over three access categories looked like three chances in each contention, but gained only 57% of the packets instead of 52%, as much as video alone.
A `jam` that acts on each attempt looked too mild, but it also destroys RTS, CTS and acknowledgements, and the retries cost airtime.

## The other scenario keys

These runs had 10 drones and about 150 handhelds, at one seed each. None showed an error of the testbed.

| Run | Result |
|---|---|
| All four `gray` faults: on two hosts, with `--compute native`, with Wi-Fi, and with Wi-Fi on two hosts | The same drones were selected in each, and wrong results were reported: 32 of 96 on two hosts, and 23 of 96 natively. The slow drone's median scan took 21 ms natively, and the others' 4 ms or less |
| All drones and 100 handhelds restart during the load | With empty disks, 62 of 115 missing messages count as `lost_young`. With stale disks on the drones, on the handhelds or on both, none does |
| Maydays around restarts of handhelds, simulated and on processes | 78 offered in both, and one missing. In the simulation they came from 78 senders, and the missing one was unacknowledged when its sender's disk was emptied |
| `hot-post` at 1,000 messages/s; `relaunch` at 333 | All 20,028 and 28,407 messages delivered |
| `four-cores` at 40 jobs/s | 24 jobs/s on time, the capacity of one core: the drones do not use `cores` yet |
| `basement`, unchanged | Every message between handhelds outside arrives, and none from or to the inside: the protocol does not use direct links yet |
