# Real files in the simulator

**Problem.** `simulate` ignored `jobs.images`, so files of 31 KB and of 1.3 MB gave the same figures. The work on real radios is mostly about
upload sizes, and needs an instrument that charges the real ones.

| Option | Verdict |
|---|---|
| Keep the checksum kind, and only take each upload's size from the real file | Cheap, but nothing would check that a smaller upload still gives the file's result, and rows would arrive evenly instead of by the stream's bands |
| Run the detector for every job | A scan takes tens of milliseconds, so 300 jobs/s would cost more than the rest of the simulation |
| **Run the production code, and remember each result by a hash of the bytes that the drone received, the part and the defect** | Nine files give a few hundred distinct scans. A damaged or shortened input has another hash, is really scanned, and fails the comparison |

Only the host remembers. A node hashes, uploads, stores and waits for every job in full.

## The time of a preparation

The first idea was to time `Prepare` once for each file and charge that. It would follow future codecs by itself, but a seed would no longer replay a run.
The time is therefore a model: **25 ns for each scanned pixel and 7 ns for each byte of the file.** These are the third-fastest of 11 calls of SHA-256 and `executor.Prepare`,
with compression, on one core of a busy Intel Xeon virtual machine:

| File | File, KB | Upload, KB | Measured, ms | Model, ms |
|---|---|---|---|---|
| dji-h20t | 1,390 | 294 | 12.9 | 17.9 |
| dji-m30t | 1,317 | 198 | 17.1 | 17.4 |
| dji-m3t | 983 | 97 | 14.3 | 15.1 |
| dji-m4t | 1,114 | 115 | 13.1 | 16.0 |
| dji-xt2 | 729 | 235 | 14.0 | 13.3 |
| dji-xtr | 789 | 246 | 11.4 | 13.7 |
| dji-xts | 919 | 191 | 12.0 | 14.6 |
| flir-duo-pro-r, compressed TIFF | 279 | 169 | 23.9 | 10.1 |
| flir-duo-pro-r, raw frame | 659 | 156 | 12.2 | 12.8 |
| Mean of these nine | 909 | 189 | 14.5 | 14.5 |
| Not fitted: three 8-bit JPEGs of 640 × 512 | 76 to 94 | 77 to 95 | 7.2 to 8.3 | 8.7 to 8.9 |
| Not fitted: a 16-bit PNG | 261 | 196 | 23.8 | 9.5 |
| Not fitted: a JPEG of 12 megapixels | 250 | 251 | 112 | 297 |

The model is too low for files with their own general-purpose compression, and too high for large JPEGs. **A change that makes `Prepare` slower must fit it again.**
A real handheld is also slower than this host, in `bench` as well.

## Against real processes

`small-host.yaml` with the nine files, `compress`, `work_ms: 200`, 10 s and seed 5, one run each:

| | Job p50 / p99, ms | Placement, with the preparation | Upload | Scan after the upload |
|---|---|---|---|---|
| `simulate` | 203 / 325 | 31 | 92 | 57 |
| `bench` | 207 / 329 | 36 | 93 | 57 |

That run also found an error of the testbed: a scan with a known footprint sends its searched ground to the post, and the checker took each such message for one that was never submitted.
The history now leaves out the handhelds' internal messages.

The simulator charges 25 ns for each pixel and 7 ns for each byte of a prepared file, and 32 ns more for each pixel of a quantized upload. The host computes each distinct scan once, but every job pays its full bytes and time.

## The nine reference files

| File | Source on GitHub: repository, commit and path | Licence |
|---|---|---|
| `dji-h20t-rjpeg.jpg`, `dji-xt2-flir-rjpeg.jpg` | SanNianYiSi/thermal_parser, b83e5ec: `images/DJI_H20T.jpg`, `images/DJI_XT2.jpg` | MIT |
| `dji-m30t-dji_0013_r.jpg`, `dji-m3t-dji_0002_r.jpg`, `dji-m4t-dji_0002_r.jpg`, `dji-xts-dji_0002_r.jpg` | The same, b513647: `images/M30T/DJI_0013_R.JPG`, `images/M3T/DJI_0002_R.JPG`, `images/M4T/DJI_0002_R.JPG`, `images/XTS/DJI_0002_R.jpg` | MIT |
| `dji-xtr-flir-rjpeg.jpg` | Nervengift/read_thermal.py, 0589c58: `examples/zenmuse_xtr.jpg` | CC0 1.0 |
| `flir-duo-pro-r-16bit.tiff`, `flir-duo-pro-r-frame.fff` | LJMUAstroecology/flirpy, f0ba88e: `examples/example_radiometric.tiff`, `test/test_data/frame_000000.fff` | MIT |
