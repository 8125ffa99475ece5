# Second copies on a crowded channel

The slots were [later removed](scheduled-airtime.md), and the choice of the radio [replaced](two-channels.md).

**Problem.** With 150 drones and no messages, 60% of 300 jobs/s were on time. The third radio had 4.5 frames on the air at once, at only 53 Mbit/s, and 42% of its packets were retries. At 60 jobs/s it ran at 125 Mbit/s.

A trace of its frames showed the loop. Under load, distant preambles are no longer decoded, so more drones send at once. Rate control then falls to 20 MHz, which puts all power on the primary channel and is 6 dB louder for everybody.
Links over 800 m carried 17% of the bytes in 46% of the airtime, over half of it at 20 MHz.

The runs use `scenarios/wifi.yaml` for 7 to 9 s, with a third of the handhelds (`--set 'handhelds[0].count=450'`, and 300, 8 and 8 for the other groups), no maydays, and uploads of 95 KB. Each is one seed of 600 to 2,400 jobs,
so 1 to 2 points are noise. Other layers changed between the groups; compare only within a row.

## What gained

| Change | Jobs/s, messages/s, seed | On time without | With |
|---|---|---|---|
| Only MCS 1 and 2 on the third radio | 250, 0, 1 | 77.9% | 85.4%. MCS 0 to 2 was equal, and has more range |
| Slots by position: 4 × 4 squares of 1,500 m, 12 ms | 250, 0, 1 | 85.4% | 90.3% |
| Slots from 10% busy instead of 30% | 300, 0, 1 | 92.4% | 93.8% |
| Five times the cost of distance in the partner's choice | 300, 0, 1 | 92.4% | 97.9%. The mean distance fell only from 618 to 591 m |
| Handhelds avoid isolated drones, 20 dB for each tenfold | 300, 0, 1 | 92.4% | 95.2%. The uploads' airtime rose by 9%, and with 40 dB by a further 28% for 1.5 points. I chose 15 |
| A further penalty from 750 to 1,100 m; all handhelds, 12 s | 150, 2,500, 901 | 98.5% | 98.9% with 6 dB, 99.0% with 12 and 97.2% with 20. The messages delivered in time for the drain rose from 70 to 75, 78 and 84%. Seed 905: 98.2% and 98.4% with 12. I chose 8 |
| The grants discount the third radio's busy share, × 0.6 | 300, 5,000, 2 | 80.9% | 87.2%. I chose 0.7 |
| The third radio's window ends at 127 slots, not 1,023 (access too, which I did not keep) | 200, 3,000, 3 | 97.3% | 98.5% |
| The mesh's window for bulk is a quarter to an eighth as wide; `two_radio` | 70, 1,000, 3 | 96.5% | 100% |
| Weak links take the mesh radio while the third is crowded | 230, 2,500, 4 | 98.0% | 100%. 2 dB more lost 1 point at 300 jobs/s, and 14% of the messages |

Together: 98.9% at 300 jobs/s with 2,500 messages/s offered (seed 5). That run delivered only 55% of the messages within its drain of 3 s, because the weak links' copies take 0.8 frames at once on the mesh.

With all 2,500 handhelds and the maydays, at 6cda91f2 (`swarmnet simulate scenarios/wifi.yaml --set drain_s=4` with the flags for these values), the target is missed:

| Jobs/s, messages/s, seed, duration | Jobs on time | Messages |
|---|---|---|
| 200, 1,000, 4101, 15 s | 99.2%, p99 1,450 ms | p99 3.1 s |
| 300, 1,000, 4102, 12 s | 95.3% | 65% delivered |
| 300, 5,000, 4103, 10 s | 70.4% | 21% delivered |

In the first, 16 of the 24 refusals were slow uploads, so avoiding isolated drones has begun to move the tail to the access links. Lower that cost once overhearing relieves the copies.

## What did not

| Option | Result |
|---|---|
| Less power on short links, by the distance or by its square | 85% fell to 66% and 43%. Quiet senders are not sensed, so more send at once |
| No RTS; a window from 15 slots | 90% fell to 80% and 85%. RTS and CTS go at 20 MHz, so their reservation reaches twice as far as a data frame's preamble |
| A window from 511 slots; only MCS 3; 40 MHz | 70% became 53%, 50% and 68% |
| Other grids (3 × 3, 5 × 5, 6 × 6), squares of 1,200 to 2,000 m, slots of 6 to 20 ms | All within 4 points. I took the shorter cycle, 128 ms |
| Choosing the radio by the measured rate | No gain: a starved link has no acknowledged burst, so its rate stays at the estimate |
| A weaker throttle, or 0.9 s for a stale copy | No gain |

**Wrong guesses.** That the slots would give the 500 Mbit/s of a geometric schedule. They only delay the hand-over to the driver, and a long link's burst lasts several slots. That the mean distance matters; it is the few long copies.

## What overhearing would need

The third radio is now saturated at 300 jobs/s, and `two_radio` and `europe` have none. A partner that overhears the upload would remove most short copies, which are 60% of that airtime. It would not help the long ones, whose partner is also far from the handheld.

1. Near drones on one access channel. Drones now keep their first channel, and their nearest neighbor changes within about a minute. A group also shares that channel's capacity.
2. Chunks under a key of the job, which the anchor sends with its offer. They are now sealed for one link, and the link layer drops `Packet.Overheard`.
3. A rate that the partner decodes too. Rate control follows only the anchor's acknowledgements, so the handheld needs a rate mask during the upload.
4. In `net/transfer`, the anchor waits for the end of the upload, asks for the partner's bitmap and sends the rest. The probe, the bitmap and a blob with several sources exist; custody's `bodyFromOrigin` accepts the handheld's stream.
