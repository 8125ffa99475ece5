# Keeping a bad image from harming anything else

**Problem.** A 99 KB JPEG with 3,000 scans held a drone for 47 s and could not be canceled. A 98 KB float64 TIFF needed 449 MB and killed every drone
that took it over. Admission estimated by bytes, so both looked trivial.

| Option | Verdict |
|---|---|
| Bounded decoders only | Needed for handhelds, but the next defect would again kill relays; Go cannot recover from running out of memory |
| A process per job | Pays the start of the program and of the network on every job, and cannot interleave executions cheaply |
| **Bounded decoders, and one long-lived child per drone** | Chosen. It costs a socket round trip per piece and 6.5 MB of private memory when idle |

The child is the same program, entered from an `init` function so that test binaries work too. If it dies, only the running execution is blamed; the
others start over from their inputs, which the parent still has.

## Bounds

The package reads TIFF itself, a row at a time: x/image/tiff buffered up to eight bytes a pixel beside its picture. Strips and tiles draw on one
budget per file, because they may overlap and have padding. JPEG scans are counted before decoding. Library decoders read through a reader that returns
128 bytes at a time, since one 4 KB read held over a hundred empty scans. Whole files of 12.6 megapixels in the child, with the hotspot kind:

| File | Seconds | Peak RSS, MiB |
|---|---|---|
| 3,000 empty scans | 0.007, refused | 10 |
| The float64 TIFF | 0.47 | 83 |
| Float64 TIFF with a ramp, one strip | 0.62 | 108 |
| Interlaced 64-bit PNG | 0.84 | 155 |
| Progressive JPEG, 4:4:4 | 1.0 | 193 |
| Progressive RGB JPEG | 1.5 | 245 |

Fuzzing ran for 100 to 300 s per target (0.3 to 1.5 million inputs each) and found nothing. The file fuzzer also fails on allocation beyond 32 bytes a pixel.
Of 57 variants written by libtiff, GDAL, libjpeg-turbo and ImageMagick, 53 gave the same person, two were fax pages, and two (arithmetic JPEG, JPEG in TIFF) an error.

## Wrong guesses

- Bounded was not enough. A file that is uploaded whole was decoded in one step, and in an independent trial five late 12-megapixel jobs made 5 of 29 standard jobs
  miss their deadline. A timer in the child now ends such a step after 25 ms, and the decoder parks at its next check for cancellation. Cooperative checks alone would not do,
  because library code runs for hundreds of milliseconds between two. Only one decoding is parked at a time, which bounds the memory.
- Niceness 10 gives a scan a tenth of the weight of any other process, not only of the relay, which suits no busy computer. Niceness 5 still starved it; [see below](#the-scans-priority).
- `RLIMIT_DATA` of 384 MiB looked generous. The runtime maps about 100 MiB that it never touches, and the worst file reached 373 MiB. It is now 448.
- A goroutine that waited for the child's exit hung a test under `testing/synctest`. The parent now probes the socket before a step, and has no idle goroutine.
- A watchdog timer would kill a healthy child after the parent had been paused. The wait counts intervals of 100 ms instead.
- With default minimization the file fuzzer ran 9,000 inputs in 100 s; `-fuzzminimizetime 5x` gave 860,000 in 300 s.
- The median of five scans filled queues to 2.5 s of a 3 s deadline while scans took 30 to 600 ms, and 52 of 263 admitted jobs of a burst failed. With the 85th percentile of the last
  15 s, the lower niceness and the time slices together, one run of the same trial at a similar load had 0 of 255. The three were not measured apart.

## The scan's priority

In the field trial `saturated_processor`, 1 of 289 admitted jobs failed. It was accepted 0.1 s into the surge, before any lag had risen. To make that frequent, ten nodes and a constant busy loop
shared one core, and an idle swarm got 80 jobs/s for 3 s. The first jobs then waited 1.7 to 2.9 s for scans of 20 to 90 ms. The processes that refused other jobs had three times the scans' weight.

I first looked for a stricter rule for early acceptance. None can work, because these jobs have the same forecast as those of an idle swarm.

| Niceness of the scan process | 5 | 2 | **0** |
|---|---|---|---|
| 60 such starts: jobs that succeeded / failed | 480 / 50 | 701 / 19 | 807 / 9 |
| `small-host` with real images on two cores, on time, three seeds | 70, 82, 56% | | 86, 79, 69% |
| The same on one core | 16, 38, 11% | | 33, 19, 17% |
| `peak` with real images on 32 cores for 20 s, on time, two seeds | 57, 57% | | 67, 62% |
| The same: refusals after an upload; admitted jobs that failed | 1,167; 3 | | 399; 0 |
| The same: message p99 | 11.3, 0.6 s | | 17.9, 16.2 s |
| `small-host` with busy compute on eight cores, 75% used: job p99; message p99 | 498; 136 ms | | 572; 128 ms |

The scan process now keeps its parent's priority. Ordinary messages pay for that on a saturated host, where 17 were still under way 12 s after one run's load. A drone with spare time relays as fast as before.
About 1% of the jobs that are admitted at such a start still fail.
