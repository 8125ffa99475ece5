# Where the time goes

The main job is a rescuer's scan on `wifi.yaml`: 150 drones, 2,500 handhelds, 300 jobs and 5,000 messages a second. The figures are the report's `stages`, `ended`, `tail` and `channel` lines, which
[the manual](../docs/testbed.md) defines. Each column is from one run on [real processes](wifi-on-many-machines.md).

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

## At eba6f1dd: before overhearing and flow control

Seed 9402, 30 s. Stage times cover the jobs that succeeded, in ms.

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

## At 58aab6d0: with overhearing and flow control

Seed 9601. The first run lasted 60 s. The emulator lagged by 28 and 64 ms at p99, which adds to the grant and the upload.

| | Two thirds of the load | The whole load |
|---|---|---|
| Jobs on time; a second | 99.6%; 198 | 97.0%; 290, a sixth of the air's limit with overhearing |
| Latency p50, p99; against the limit on one drone | 345, 1,145; 1.5 and 4.9 times | 443, none: 3% were refused |
| Ended p50 / p90 / p99 / last: prepared and granted | 65 / 171 / 442 / 1,171 | 75 / 286 / 958 / 1,314 |
| Uploaded | 133 / 286 / 627 / 1,431 | 151 / 422 / 1,058 / 1,425 |
| Scanned | 326 / 559 / 900 / 1,630 | 394 / 740 / 1,329 / 1,761 |
| And on two drones | 331 / 577 / 974 / 1,630 | 413 / 799 / 1,402 / 1,761 |
| Result synced at the handheld | 344 / 606 / 1,042 / 2,251 | 434 / 843 / 1,428 / 1,795 |
| The drones' mean latency: half of them, 90%, the last | 383, 474, 519 | 459, 659, 998 |
| The fastest 90% of the jobs: preparing and waiting for a grant | 80 (22%) | 102 (23%) |
| Sending | 78 (21%) | 100 (22%) |
| Waiting for a processor | 39 (11%) | 73 (16%) |
| Computing | 162 (45%) | 165 (37%) |
| On the handheld's disk | 5 (1%) | 5 (1%) |
| A drone scans, of which half is verification in idle time | 53% of the time | 75% |
| Its mesh radio sends; waits for others' frames | 0.8%; 45% | 1.1%; 51% |
| Its third radio | 1.6%; 38% | 2.6%; 46% |
| Collided frames on the mesh; the third channel | 20%; 23% | 29%; 28% |
| Why the last were last | 47 were refused. Of the slowest 119 others, 44 waited for a grant, 33 for a processor and 26 for the second copy | 191 were refused as overloaded and 80 for a slow upload. Of the slowest 88 others, 63 waited for a grant and 14 for the second copy |
| Messages | All delivered; p99 6.0 s | All delivered; p99 36 s |

## At ada28941: with nearer partners and deferred recovery

Seed 11001, the whole load for 30 s. The emulator lagged by 44 ms at p99.

| | Real processes | Simulated |
|---|---|---|
| Jobs on time; a second | 95.2%; 288 | 97.6%; 295 |
| Latency p50; against the limit on one drone | 505; 2.2 times | 392; 1.7 times |
| Ended p50 / p90 / p99 / last: prepared and granted | 88 / 368 / 940 / 1,260 | 52 / 222 / 880 / 1,268 |
| Uploaded | 178 / 530 / 1,134 / 1,486 | 130 / 371 / 1,077 / 1,550 |
| Scanned | 450 / 858 / 1,389 / 1,825 | 353 / 694 / 1,273 / 1,777 |
| And on two drones | 465 / 899 / 1,418 / 1,825 | 370 / 748 / 1,358 / 1,777 |
| Result synced at the handheld | 490 / 965 / 1,492 / 2,822 | 387 / 778 / 1,385 / 2,196 |
| The drones' mean latency: half of them, 90%, the last | 521, 732, 1,048 | 423, 613, 886 |
| The fastest 90% of the jobs: preparing and waiting for a grant | 125 (25%) | 78 (19%) |
| Sending | 115 (23%) | 97 (24%) |
| Waiting for a processor | 83 (17%) | 59 (15%) |
| Computing | 167 (34%) | 163 (41%) |
| On the handheld's disk | 7 (1%) | 5 (1%) |
| A drone scans, with verification | 74% | 77% |
| Its mesh radio sends; senses a carrier | 1.2%; 54% | 1.3%; 55% |
| Its third radio | 2.6%; 48% | 2.8%; 49% |
| Why the last were last | 346 refused as overloaded and 91 for a slow upload. Of the slowest 87 others, 34 waited for a grant and 21 for a processor | 160 and 61. Of the slowest 89 others, 59 waited for a grant |
| Messages | All delivered; p99 41 s | All delivered; p99 36 s |

The table hardly differs from the one before. The changes since then bought stability, urgent latency and Europe's capacity, and almost no capacity on the wide channels.

## At a851817e: before the work on overload

Simulated, seed 12001, 30 s. The simulator [predicts the real processes](wifi-on-many-machines.md) within a few percent.

| | Two thirds of the load | The whole load |
|---|---|---|
| Jobs on time | 99.97% | 98.6% |
| Latency p50, p99; against the limit on one drone | 299, 829; 1.3 and 3.6 times | 384, none: 1.4% were refused |
| Ended p50 / p90 / p99 / last: prepared and granted | 48 / 108 / 297 / 1,032 | 52 / 220 / 822 / 1,308 |
| Uploaded | 110 / 232 / 513 / 1,334 | 130 / 395 / 1,107 / 1,537 |
| Scanned | 291 / 477 / 780 / 1,502 | 349 / 675 / 1,298 / 1,905 |
| And on two drones | 292 / 485 / 793 / 1,502 | 365 / 719 / 1,376 / 1,905 |
| Result synced at the handheld | 299 / 500 / 828 / 1,512 | 381 / 745 / 1,400 / 1,913 |
| The drones' mean latency: half of them, 90%, the last | 339, 390, 532 | 422, 571, 986 |
| The fastest 90% of the jobs: preparing and waiting for a grant | 57 (18%) | 78 (20%) |
| Sending | 70 (22%) | 97 (24%) |
| Waiting for a processor | 26 (8%) | 56 (14%) |
| Computing | 161 (50%) | 161 (41%) |
| On the handheld's disk | 5 (2%) | 5 (1%) |
| A drone scans, with verification | 54% | 77% |
| Its mesh radio sends; senses a carrier | 0.7%; 45% | 1.1%; 53% |
| Its third radio | 1.4%; 36% | 2.7%; 47% |
| Why the last were last | 2 refused. Of the slowest 60 others, 24 waited for a processor, 13 for the upload and 11 for a grant | 68 refused as overloaded and 56 for a slow upload. Of the slowest 89 others, 50 waited for a grant |
| Messages | All delivered; p99 2.4 s | All delivered; p99 35 s |

The machines still wait for each other, so the work went into coordination: grants, paths, the messages' window, and frames that carry no payload.

## At ab73f3cf: with a priority for late copies and the new flow window

Seed 19001, 60 s. The real processes' column is [the better of two runs](wifi-on-many-machines.md#after-the-work-on-overload), with an emulator lag of 38 ms at p99.

| | 70% of the load, simulated | The whole load, simulated | The whole load, real processes |
|---|---|---|---|
| Jobs on time | 99.83% | 99.11% | 98.58% |
| Latency p50, p99; against the limit on one drone | 308, 996; 1.3 and 4.3 times | 399, 1,746; 1.7 and 7.5 times | 489, none; 2.1 times |
| Ended p50 / p90 / p99 / last: prepared and granted | 50 / 133 / 384 / 974 | 54 / 216 / 628 / 1,533 | 93 / 328 / 783 / 1,351 |
| Uploaded | 117 / 276 / 731 / 1,683 | 139 / 402 / 1,059 / 1,706 | 187 / 523 / 1,138 / 1,702 |
| Scanned | 296 / 513 / 916 / 1,881 | 366 / 680 / 1,260 / 1,906 | 447 / 818 / 1,369 / 1,947 |
| And on two drones | 299 / 518 / 930 / 1,881 | 381 / 707 / 1,304 / 1,906 | 463 / 843 / 1,410 / 1,947 |
| Result synced at the handheld | 307 / 533 / 955 / 1,907 | 397 / 737 / 1,329 / 1,974 | 485 / 883 / 1,456 / 1,953 |
| The drones' mean latency: half of them, 90%, the last | 351, 412, 530 | 427, 550, 699 | 507, 691, 857 |
| The fastest 90% of the jobs: preparing and waiting for a grant | 62 (19%) | 80 (20%) | 123 (25%) |
| Sending | 75 (23%) | 102 (25%) | 118 (24%) |
| Waiting for a processor | 29 (9%) | 56 (14%) | 75 (15%) |
| Computing | 159 (48%) | 162 (40%) | 164 (34%) |
| On the handheld's disk | 5 (2%) | 5 (1%) | 7 (1%) |
| A drone scans, with verification | 56% | 74% | 66% |
| Its mesh radio sends; senses a carrier | 0.8%; 46% | 1.1%; 54% | 1.1%; 54% |
| Its third radio | 1.5%; 37% | 2.7%; 48% | 2.7%; 49% |
| Why the last were last | 22 refused. Of the slowest 126 others, 74 had a slow upload and 34 waited for a grant | 49 refused as overloaded and 111 for a slow upload. Of the slowest 180 others, 85 had a slow upload and 64 waited for a grant | 131 and 125. Of the slowest 179 others, 88 waited for a grant and 50 had a slow upload |
| Messages | All delivered; p99 2.5 s | All delivered; p99 68 s | All but one; p99 76 s |

The typical job is unchanged. The gain is in the refusals, which halved, and the tail has moved from the grants to the uploads.

## What stands in the way

The typical simulated job is within twice its limit. The p99 and the rate are not, for two reasons:

- **The jobs' tail is interference between the cells of one access channel,** and in a crowd the distance to its drones. Three quarters of the slowest jobs are in an upload or wait behind one ([the options](copy-priority.md#what-failed)).
- **The messages' rate is that of the mesh channel.** Beyond about 1.5 frames at once, [its further airtime is retries](starved-drones.md#what-stands-in-the-way). The whole load has 1.7.

| Lever | Evidence | State |
|---|---|---|
| Turns on the wide channels, which the first table suggested | They only equalled carrier sense, even with ideal nodes | A wrong guess. Removed |
| Rate control falls back to 20 MHz, where a link is four times as loud | Forbidding that in a copy of the model cut the mesh's p99 from 8.9 to 2.5 s | A rate mask of nl80211 cannot exclude a width. [Indirect rules](long-copies.md#what-did-not) gained nothing |
| Routes converge on a few links of 1.6 km | Packets [wait there for up to 2.4 s](long-copies.md) | A wrong guess: those links' drones are [starved, not overloaded](starved-drones.md), and routes by the load gained nothing |
| Later acknowledgements, and contention windows by the backlog | [One run](starved-drones.md#in-the-product) of 250 jobs/s had a message p99 of 4.6 s | Open |
| More overhearing | 40% of the uploads are overheard. [Forwarding 57% instead of 67%](overhearing.md) carried no more, because the late copies are those of isolated drones | Open |
| A smaller upload | [The floor is about 4% lower](quantized-upload.md#the-coder) | Nothing left |
| No second copy for a job whose result is ready as soon | It would remove an estimated 90% of the copies | Not built: P1 requires both drones to sync the input |
