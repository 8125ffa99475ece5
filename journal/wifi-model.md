# A frame-level model of Wi-Fi

**Problem.** Every headline figure assumed links that never interfere. `radio.air` added ideal carrier sense, but only in the simulator, with no collision and no hidden sender.
It said that two 802.11a channels carry 6 jobs a second. The protocol is about to be tuned against a model, so the model must not be easier than hardware, and real processes must run the same code.

## Design

| Question | Options | Choice |
|---|---|---|
| Interference | Scan the recent signals at each reception, as the prototype did; or add each signal to a running sum at every radio | The sum. Carrier sense, capture, reservations and an exact survey then cost one pass per frame. The sums are integers, because a float drifts when a radio's own signal is added and removed. Only the receivers of a data frame keep a history, for each packet's worst SINR |
| Parallelism | By region; by channel | By channel. A block of bonded channels is one unit, with a mask of 20 MHz channels on each signal. The simulator runs the channels between two ticks of the nodes. Overlapping the two would add 2 ms to every hop, and was not built |
| Transport to an air process | TCP; UDP | UDP, like the rest of the emulator. A radio's tuning is idempotent and repeated every 200 ms. The launcher reports a dead process, or its radio would go on acknowledging |
| Surveys | Push them; answer a request | A request, answered for the next call, as in field mode |
| Synchronous ticks | Ignore them; delay each node's packets by up to one tick | The delay. Otherwise all hidden senders would start in the same microsecond. It was not measured without |

The model has 2,370 lines, and replaces 280. It adds no packet type and no duration constant to the protocol.

## Against ns-3

`bench/wifi/saturation.cc` gives Debian's ns-3 3.37 the model's path losses, fading and SINR thresholds. Channel access, aggregation and rate control are ns-3's own. The ratios are model ÷ ns-3, on layout 1 unless stated.

| Case | Before | Cause | Change | After |
|---|---|---|---|---|
| Hidden senders, fixed rate | 0.08 | **The model's error.** It reset the contention window whenever the first packet of an A-MPDU used its last attempt. After a partial success the packets' counts differ, so that happened far too often | The window follows the queue's own count of failures | 1.07, together with the next change |
| Small frames, adaptive | 3.99 | ns-3's Minstrel allows as few as 3 attempts | ns-3 gets 7 retries | 0.77 |
| The same | 0.77 | The model's retries fell to slow rates too soon, and it sampled every fifth frame | Minstrel's retry chain; a sample every 17 frames | 0.96 |
| 40 links with RTS, fixed rate | 0.77 | **ns-3 3.37 answers every RTS, even while its reservation is set.** It records the RTS's sender as the holder of the reservation before it compares the two; 3.40 does so afterwards. Without that check, the model gave 0.97 | ns-3 gets the check | 0.93 |
| 40 links, fixed rate | 1.24 | After a drop, ns-3 repeats a block acknowledgement request without limit: 121,000 of them in 4 s | ns-3 resets its window and keeps the packets | 1.01 |
| 40 links with RTS, adaptive | 0.69 | ns-3's A-MPDUs last 5.5 ms (0.81 if the model's do too). Its Minstrel sends RTS at 24 Mbit/s, so fewer radios decode the reservation | ns-3 gets 4 ms and 6 Mbit/s | 0.94 to 0.96 on layouts 11 to 13 |
| Mesh, adaptive, layouts 11 and 12 | 1.22 to 1.34 | **The model was too good.** It used only the full width's rates, and tried the next faster one on every second sample | All widths, and a random faster rate | 0.93 to 1.07 |

**The prototype's gap of 44%** was in the case of the fourth row. It too withheld the CTS during a reservation, and that accounts for a gap of 23% here. It also took a reservation from a preamble alone,
and never cancelled that of an unanswered RTS. Those two were not measured apart.

Layouts 11 and 12 were held out until the last row, and layout 13 throughout.

| Layout | Cases within 20% | Ratios |
|---|---|---|
| 11 | 20 of 20 | 0.91 to 1.13 |
| 12 | 20 of 20 | 0.94 to 1.18 |
| 13 | **17 of 20** | 0.94 to 1.08, and the three below |

- One link at a fixed rate, with and without RTS: 2.4. That link is at the rate's threshold, and ns-3 acknowledges at 24 Mbit/s, which fails as often as the data. With `--robust-acknowledgements`, the ratios are 1.03 and 0.98.
- The mesh with RTS and rate adaptation: 1.25. This is unexplained. The same case has 1.03 and 1.01 on the other layouts, and each figure is a single run of 4 s.

**ns-3 is not independent on the physical layer.** With its own error rates and none of the changes, six fixed-rate cases of layout 13 gave 0.80 to 1.06, and 0.33 for the link at the threshold: its receiver needs less SINR.
Without capture during a payload, ns-3 carried 36 instead of 44 Mbit/s from hidden senders with RTS and adaptation. A radio without that ability would be slower than the model.

**Wrong guesses.** That a captured A-MPDU explained the 1.24: without it, 1.26. That the sampling interval, the overhead in the rate's estimate or the first sample's weight explained the 0.69: each gave 0.69 to 0.71.
Sampling the next faster of all 24 rates gave 0.77 to 0.85 on the mesh, probably because that is often a narrow rate that needs more signal. Minstrel's older interval of 16 frames plus two A-MPDUs' packets gave 0.82.
ns-3 3.37 aborts on a capture during a payload, and hung in 40-link runs until its clock had picoseconds.

## Speed

Computing each pair's gain every 250 ms took 10.7 of the air's 28.5 processor seconds, in 28 simulated seconds at full size and 3 jobs/s. Refreshing the signals that are 6 dB below the noise every 2 s, rejecting distant
handhelds by distance alone, and shrinking the per-radio state from 64 to 24 bytes gave 6.6 of 22.4. The host was overloaded, and the three were not measured apart. [The baseline](wifi-baseline.md) has the cost at full load.

## The roofline

`tools/capacity-bound` schedules greedily with multiplicative weights, as the prototype did, but keeps access and mesh traffic on their own channels. With 107 KB uploads it gives 354, 1,054 and 1,659 jobs/s for
`europe`, `two_radio` and `three_radio`. The prototype, which pooled all spectrum, gave 366, 1,149 and 1,984.
