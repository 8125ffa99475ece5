# Uploading only what the detector sees

**Problem.** On Wi-Fi each byte of an upload is sent twice, once to each drone. The nine radiometric files of `wifi.yaml` took 189 KB on average, as exact counts.
The person network reads 7 bits of each pixel, so about half of those bytes could not affect a result.

Sizes are in KB. "Nine" is the mean of those files. Times are the best of 5 to 15 calls on one core of a Xeon that other work kept busy.

## What is sent

| Option | Verdict |
|---|---|
| The network's 7-bit input, with a second entry to the scanner | It needs one plane for each intensity range, and gives another result for a frame that is enlarged, because the resampler reads fractions of a level |
| **Merge the intensities that the scanner cannot tell apart, and code the rest without loss** | Chosen. `person.Quantize` asks the scanner's own mapping, for all ranges at once and with the fractions where they are used. A drone decodes ordinary 16-bit pixels, so splitting, streaming, checksums and verification did not change |

The pixels are coded as indexes in the sorted list of the samples that occur. That also closes the gaps of a sparse histogram: a frame whose range spans only 104 counts no longer grows by being stretched to 128 levels.
The handheld codes the exact counts too (2.5 ms), and sends the smaller form.

| Step | Nine | Encode, decode (ms) |
|---|---|---|
| Exact counts; 4 weights and Huffman codes | 189 | 2.3, 2.2 |
| Quantized, with the same coder (commit 5a55d46d) | 107.4 | About the same |
| Quantized, with the context model | 95.1 | 9.0, 9.5 |

## The coder

These are ideal code lengths from a floating-point prototype, without the header of about 0.5 KB. The choices were made on the two raw files that are not among the nine (FLIR SC660 and
a 240 × 320 FLIR) and on two HIT-UAV pictures, with the nine printed beside them. Every weight and distribution is fitted to the frame itself.

| Model | SC660 | Nine |
|---|---|---|
| 4 neighbors and the column's mean; one adaptive distribution | 56.4 | 104.8 |
| + a distribution for each size of the neighboring errors | 50.5 | 98.3 |
| + and for each fraction of the prediction | 45.7 | 95.8 |
| + 6 neighbors | 45.0 | 95.3 |
| + 12 neighbors | 43.8 | 94.0 |
| **That without the column's mean (built)** | 43.9 | 94.1 |

Each further row changes one thing in the 12-neighbor model.

| Change | SC660 | Nine | Why not |
|---|---|---|---|
| 18, 24 or 40 neighbors | 43.2, 43.0, 42.9 | 93.8, 93.8, 93.7 | The 10 neighbors above already take 1 ms |
| Column offsets of the sensor: means over 64 rows, of five columns | 43.9 | 93.9 | Cameras correct their columns, and two rows above predict the rest |
| Errors of 6 neighbors instead of 24 as the context | 44.1 | 94.5 | Decaying sums cover the wide area at the same cost |
| 2 or 8 fractions instead of 4 | 44.3, 43.9 | 94.1, 94.1 | |
| A fit on 1,500 or 100,000 pixels instead of 6,000 | 44.0, 43.8 | 94.2, 94.0 | 2,500 take 0.6 ms |
| 2 or 4 sets of weights, by the size of the errors | 43.7, 43.4 | 93.4, 92.9 | The set is known only pixel by pixel, which ends the separate pass over the rows above |
| 24 neighbors and 8 sets | 42.3 | 92.1 | The same |
| Weights refitted every 8 pixels by local least squares | 42.4 | 92.0 | The prototype needs most of a second for a frame |
| That, with 18 neighbors and column offsets | 41.6 | 91.3 | The same |

**The floor is therefore about 91 KB.** That is an estimate from the best model tried, not a proof. The built coder needs 94.6 KB without the header, 3.6% more. The rest is sensor noise:
the frame with a span of 104 counts takes 3.7 bits a pixel, and no model gained more than 3.5% on it. Mixing of several models and a binary arithmetic coder were not built. They need several
coding steps for each pixel, and the table leaves them little to gain.

Speed: the first version took 12 to 14 ms each way. Go compiled `max(d, -d)` to a branch, because its result feeds an address. That, two products in one 64-bit multiplication, and half as many table updates
gave 9 ms together; their separate gains were below this host's noise.

## Other inputs

All 13 raw files, changed as in the first column and saved as TIFF. The results were compared down to a confidence of 0.05, and all 78 were identical (2,403 boxes).

| Frames | Counts | Upload | Quantized | With several ranges |
|---|---|---|---|---|
| Unchanged | 163.6 | 74.4 | 13 | 0 |
| Black-hot | 163.6 | 74.4 | 13 | 0 |
| A fire on 3% of the frame | 179.2 | 48.7 | 13 | 1 |
| A hot surface on 8% | 169.1 | 53.5 | 13 | 5 |
| Twice the size | 136.8 | 45.2 | 13 | 0 |
| Half the size, which the scan enlarges | 39.3 | 36.1 | 12 | 2 |

**JPEGs.** The quantized form was smaller for 45 of 581 HIT-UAV files, and saved 0.15% of all bytes. Those that it improved were large, from about 1.8 bits a pixel. So it is tried from 2 bits a pixel,
where it also helps files with bulky metadata or color.

## Pictures

The preview's range is the scan's first one, so a quantized frame lacks only the last of 8 bits. After the preview's own JPEG coding, the nine files lose 0 to 0.9 dB (from 35 to 48 dB).
The handheld still keeps the latest 32 MiB of originals and makes pictures from those, so they are as before. The upload serves after a restart or behind a long backlog. Storing the
original would have multiplied the bytes that a handheld syncs for each job by ten. The header supplies the range then, because clamped pixels could be mistaken for a border.
No result holds a temperature. Ground resolution and warnings come from the header, and an image's digest is still that of the file.

## Latency

`simulate`, 15 s, seeds 811, 812 and 813, at cd0150a5. The scenario is `variants/third.yaml` (50 drones on the links of `peak`) with the `jobs` keys of `wifi.yaml`, without `report_fraction`.

| Upload | Job p50, ms | Job p99, ms | Median upload, ms |
|---|---|---|---|
| Generated 400 KB images, for comparison | 242, 246, 247 | 433, 422, 451 | 180 |
| Counts (`tuning.upload.full_counts`) | 202, 204, 208 | 339, 335, 356 | 93 |
| Quantized, Huffman | 194, 193, 196 | 324, 339, 346 | 50 |
| Quantized, context model | 194, 199, 201 | 352, 333, 349 | 45 |
| That, with `work_ms: 235` | 227, 231, 235 | 412, 443, 420 | 44 |

**The aim of a p99 that is a quarter lower was missed on these links, and expecting it was my wrong guess.** It is 21% below that of generated images, and equal to that of the counts. The scan
already overlapped the upload, so half the upload exposes more of the scan: 87 ms instead of 59 remain after the last byte. The slowest 1% also wait 130 to 160 ms for a drone. The floor is about 42 ms of preparation and placement, 110 ms for
half a scan, and 5 ms for the commit. With seed 812, `job.always_offer` gave 327 ms, `job.split: always` 372 and `never` 460. Only less waiting or a faster scan can help here.

The gain is on shared air. `wifi-small.yaml`, 15 s, seed 812, one run each:

| Upload | On time | Job p50 / p99, ms |
|---|---|---|
| Counts | 99.61% | 348 / 1,370 |
| Quantized, Huffman | 100% | 286 / 624 |
| Quantized, context model | 100% | 286 / 639 |
| That, with `work_ms: 235` | 100% | 326 / 704 |

## The cost, and what the simulator omits

Preparing one of the nine files takes 28 ms instead of 17, and the simulator charges that as 32 ns a pixel. A drone's scan takes about 27 ms instead of 20 on this host, and both parts of a split decode the whole frame.
**The simulator does not charge that**, because `work_ms` is fixed. If a Raspberry Pi decodes five times slower, it adds 35 ms to 200; the rows with `work_ms: 235` show the effect.

So the context model is a trade-off: 11.5% fewer bytes for about 18% more work on a drone. It is the default because airtime limits the radios that can be bought, while 150 drones at 235 ms still have twice the capacity that 300 jobs/s need.
Neither run above is short of airtime with the Huffman coder, so neither shows the model's own gain. Where processors are the limit, the coder of commit 5a55d46d is the better one. No Raspberry Pi was measured.

**Size.** `rowstream` went from 544 to about 1,070 lines. It has one new encoding. There is no new packet type or duration constant.
