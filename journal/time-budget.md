# Where the time goes

The main job is a rescuer's scan on `wifi.yaml`: 150 drones, 2,500 handhelds, 300 jobs and 5,000 messages a second. The figures are the report's `stages`, `ended`, `tail` and `channel` lines, which
[the manual](../docs/testbed.md) defines. Each table is from one run of 30 s on [real processes](wifi-on-many-machines.md).

## The limit

| Part of one job on an idle swarm | ms | How it is counted |
|---|---|---|
| Reading and coding the file | 13 | The simulator's model of the measured time: 25 ns a pixel and 7 ns a byte |
| Upload of 95 KB | 13 | The fastest access rate, 65 Mbit/s, with 100 bytes of headers a packet |
| Scan | 200, or 100 on both drones | The scenario's `work_ms` |
| Second copy, and the drones' syncs | 0 | They overlap the scan |
| The result's frame, and the handheld's sync | 6 | 1 and 5 |
| **Latency** | **232 on one drone, 132 on two** | The sum. No queue is counted, so a p99 cannot reach it |

The limit of the rate is 750 jobs/s for the processors, and [1,065 for the air](../docs/wifi.md#the-roofline) with its messages, or 1,659 with overhearing.

## At eba6f1dd: before scheduled airtime

Seed 9402. Stage times cover the jobs that succeeded, in ms.

| | A third of the load | The whole load |
|---|---|---|
| Jobs on time; a second | 100%; 98 | 71.7%; 212, a fifth of the air's limit |
| Latency p50, p99; against the limit on one drone | 309, 709; 1.3 and 3.1 times | 762, none: 28% were refused |
| Ended p50 / p90 / p99 / last: prepared and granted | 55 / 88 / 227 / 460 | 114 / 750 / 1,189 / 1,341 |
| Uploaded | 110 / 207 / 447 / 1,004 | 215 / 857 / 1,266 / 1,501 |
| Scanned | 300 / 450 / 661 / 1,163 | 489 / 1,102 / 1,493 / 1,992 |
| And on two drones | 303 / 457 / 687 / 1,163 | 525 / 1,221 / 1,549 / 1,992 |
| Result synced at the handheld | 309 / 471 / 709 / 1,190 | 554 / 1,248 / 1,576 / 2,209 |
| The drones' mean latency: half of them, 90%, the last | 336, 383, 498 | 688, 1,060, 1,334 |
| The fastest 90% of the jobs: preparing and waiting for a grant | 60 (19%) | 188 (32%) |
| Sending | 65 (20%) | 145 (25%) |
| Waiting for a processor | 21 (7%) | 78 (13%) |
| Computing | 171 (53%) | 169 (29%) |
| On the handheld's disk | 3 (1%) | 4 (1%) |
| A drone scans, of which half is verification in idle time | 26% of the time | 57% |
| Its mesh radio sends; waits for others' frames | 0.5%; 37% | 1.7%; 74% |
| Its third radio | 1.2%; 34% | 3.6%; 66% |
| Collided frames on the mesh; the third channel | 19%; 21% | 40%; 33% |
| Why the last were last | Of the slowest 30: 16 waited for a processor, 8 had a slow upload, and 6 other stages | 2,041 were refused as overloaded and 474 for a slow upload. Of the slowest 64 others, 49 waited for a grant |
| Messages | All delivered; p99 2.1 s | 18% delivered 8 s after the load |

**The machines wait for each other.** No job was late for a fault or a slow machine. A radio sends for 2 to 4% of the time and waits for 70%, and a third of what it sends collides. Grants wait because the
copies' channel is busy. So the work goes into coordination: turns on the wide channels, a standby that overhears, and fewer small frames.
