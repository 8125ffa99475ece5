# No single processor is trusted

## Problem

In `bad-memory.yaml`, one drone of ten scans blank images from 5 s on, and another does so in one scan of ten. In the simulator, 274 of 1,257 results were wrong, all `succeeded`, and nothing ever noticed.
The targets: the first drone stops within 10 s and the second within 30 s, at most 25 results are wrong, nine in ten of those are corrected, no healthy drone is excluded, and peak.yaml's job p99 rises by at most 2%.
The same must hold for flipped bits in weights and activations. [The manual](../docs/verification.md) describes the result.

## Each layer's own gain

`swarmnet simulate bad-memory --seed N`, with the fault replaced where named, and layers switched off by `--set tuning.job.disable_…=true`. The faults begin at 5 s. Pairs are the seeds 5 and 11.
These runs use the simulator's checksum kind, in which every flipped scan is wrong.

| Fault | Layers | Excluded at, s | Wrong | Corrected |
|---|---|---|---|---|
| Blank | None (before; seed 5) | Never | 274 | 0 |
| Blank | Checksums only | 5.4 and 7.9; 5.4 and 6.8 | 0; 0 | |
| Blank | All | 5.3 and 6.3; 5.5 and 5.4 | 0; 0 | |
| Activations | Checksums only | Never | 284; 283 | 0 |
| Activations | Checksums and known image | 13.7 and 43.8; 10.0 and 40.1 | 63; 40 | 0 |
| Activations | Checksums and repeats | 6.8 and 7.3; 6.1 and 6.1 | 7; 2 | All |
| Activations | All | 5.6 and 6.4; 5.6 and 6.1 | 3; 2 | All |

So the checksums alone settle blank images, and only repeats meet the targets for activations. The known image shortens a lasting fault by under a second, because a dispute starts it at once.
Its real use is where no repeat runs: on saturated drones, and for readmission.

Further runs with all layers:

| Run | Excluded at, s | Wrong | Corrected |
|---|---|---|---|
| Blank, seeds 12 and 13 | 5.2 and 5.2; 5.5 and 8.6 | 0; 0 | |
| Activations, seeds 12 and 13 | 5.8 and 10.6; 6.0 and 7.3 | 5; 3 | All |
| Real detector, blank, seed 5 | 5.2 and 5.2 | 0 | |
| Real detector, one flipped weight bit, seeds 5 and 11 | 5.2 and 5.4; 5.1 and 8.3 | 0; 0 | |
| Real detector, activations, seeds 5, 11 and 12 | 5.4 and 8.9; 5.6 and 8.9; 5.5 and 7.9 | 5; 2; 2 | All |
| Real processes (`bench`), blank | 5.6 and 5.8 | 0 | |
| Real processes, real detector, activations | 5.2 and 7.4 | 4 | 3 |

"Real detector" is `--set jobs.kind=person --set jobs.images=…/thermal/val --set jobs.work_ms=200`. In the last run, two further drones scanned the fourth job too, but no second report followed. Its wrong result had people,
so it was probably a false alarm, whose correction sends no report; the report counts only corrections that do. No run excluded a healthy drone, which the checker now tests in every run.

The known image is far more sensitive than a result, because its output has every proposed box. Of 50 seeds each, it showed 50, 50 and 47 at one flipped bit in 1,000, 10,000 and 100,000 activations.

The known image has the same output with the AVX-512, AVX2, portable and arm64 kernels, the last under QEMU. There, 19 inputs that amd64 had prepared also passed their pixel checksums and gave the same results.

## Cost

`swarmnet simulate peak --duration 40s --seed N`, with repeats and known images off and on. The checksums take no virtual time.

| Seed | Job p50, ms | Job p99, ms | Repeats done, dropped | Memory of the simulator, GB |
|---|---|---|---|---|
| 1 | 245, 244 | 425, 429 | 18,390 and 5,062 | 4.2, 4.8 |
| 2 | 246, 246 | 431, 429 | 18,210 and 5,311 | 4.4, 4.8 |
| 3 | 246, 246 | 439, 442 | 18,443 and 4,569 | 4.4, 4.8 |

The p99 changes by +0.9%, −0.5% and +0.7%. A repeat runs only while no job has an open execution, not even one that waits for its input, and in pieces of 10 ms. A new job's first piece needs 56 rows, which take about 22 ms to arrive, so the wait mostly hides behind the upload.
The price is idle time that repeats do not get. Letting them fill those gaps too was not tried. Repeats nearly double the processor time of scans.
On real processes (`bench small-host`, which has peak.yaml's load per drone; two pairs of simultaneous runs on a busy host), a drone used 0.067 and 0.068 cores with both off, and 0.073 and 0.075 with both on.
Its peak memory rose from 65 to 77 MB, and the job p99 was 428 and 441 ms against 437 and 414. The full peak.yaml was not run on real processes.

## Options

| Option | Decision |
|---|---|
| A random share of repeats, raised for a suspected drone | Not built. To correct nine in ten, the unsampled inputs must be kept until the fault is found, which is tens of seconds and tens of megabytes. Repeating all that idle time allows finds a fault at its first wrong result, and needs no suspicion |
| 8 MiB of waiting inputs | Dropped 17% of the repeats at peak instead of 22% with 4 MiB. 4 MiB was chosen for the memory of testbeds with many drones |
| Exclude a drone at its first pixel mismatch | Rejected: a handheld with a wrong checksum would exclude every drone that it reaches. The mismatch counts once another scan of the input succeeds |
| Both drones scan again, and one that contradicts itself is faulty | Needs no transfer, but misses a stuck bit, which gives the same wrong output each time |
| The requester submits the image again | It may have evicted the input or be out of range, and the upload costs scarce airtime |
| Neighbors shun a drone that they have outvoted | Rejected for now: the accuser may be the faulty one. A drone that checks the evidence against its own output needs no trust in others, but a drone whose control logic is broken too can go on scanning |
| A correction withdraws a false alarm | Rejected: a false finding costs a look, and a wrongly removed one can cost a life |

## Wrong guesses

- **An excluded drone has nothing more to do.** It remains a standby, so the results of its partners had no checker at all. With two faulty drones in one pair, a wrong result stayed uncorrected. It now sends those inputs to its neighbors.
- **The least loaded neighbor is the best third drone.** No load shows these scans, so all of them went to the first idle neighbor, at a rank above its own repeats. It did not run one urgent repeat in 30 s. The neighbor is now random, and a scan without a suspicion is idle work there.
- **The input is still there at the receipt.** A result replaces it in custody as soon as one report goes unanswered, which a slow disk or one lost packet causes. The drone now keeps its own reference.
- **The error text can cross the process boundary.** An input's metadata can carry any error text, so a handheld could have imitated "the weights have changed". Failed checks now travel as a code.
- **The simulator's random outputs must go.** They prove that a result is committed once. The comparison goes through `Summarize`, which leaves the random number out there, so the fault trials keep that proof and run repeats too.

## Size

The mechanism adds 1058 lines in files of its own, without tests, and removes none. It has five new packet types and seven duration constants.

## A required share under saturation

**Problem.** The figures above had an oracle: the simulator's checksum kind called exactly the wrong results empty, so they were always repeated first. In a real search most results find nobody.
Now nine right results in ten count as empty too. At the peak's load per drone that changed nothing, but on saturated drones 1% of the repeats ran, and a faulty drone could escape.

Six hovering drones, 12 handhelds, 40 KB jobs of 200 ms, 100 s; one drone flips activations in one scan of ten from 5 s on. Seeds 1 to 4.

| Jobs a second | Version | Excluded at, s | Wrong results | Share repeated |
|---|---|---|---|---|
| 12 (the peak's load) | Before | 7.6; 6.8; 6.1; 5.5 | 0; 0; 0; 2 | 94 to 100% |
| 12 | After | 8.7; 5.2; 5.7; 5.4 | 1; 0; 1; 0 | 97 to 100% |
| 36 (saturated) | Before | Never; 102; 44; never | 28; 48; 19; 54 | 1% |
| 36 | After | 34; 28; 34; 27 | 10; 11; 17; 9 | 5% |

Three changes, whose separate gains were not measured: after 19 drops a repeat takes the rank of a standard job; a dispute's third scan has that rank too, where it used to starve behind the jobs;
and the known image is scanned after every ten scans. All exclusions now come within the minute for which results are doubted. Only 2 to 8 of the wrong results were corrected, and the report does not count doubts.
Without a fault, saturated drones finish 2,864 and 2,868 jobs instead of 2,982 and 2,992, and none misses its deadline. The job p99 of 20 s of `small-host` is 421 and 430 ms, against 473 and 429.

A share of a half would keep the 30 s target for any fault, but costs a third of the capacity. **Wrong guess:** the first version reached only 2.4%, because the excluded drone went on as a standby, and its neighbors had no idle time for its repeats. Its required ones now get the same rank there.
