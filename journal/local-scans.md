# Scans on the handheld, and a batch that finds its own parallelism

**Problem.** A laptop with idle cores uploaded a whole card through one radio, and a rescuer without a drone got only a refusal.

**Decision.** A [local scan](../docs/local-scans.md) is a job in the same ledger, so reports, pictures, the searched ground and the `inconclusive` rules have one code path. It uses a drone's sandbox.

| Question | Choice | Reason |
|---|---|---|
| When is the job recorded? | With its outcome | It has no second copy, so it must never read `accepted` |
| Does a local scan replace a refusal? | No, it is a second job with `retry_of` | A job has one outcome, and no benchmark may count the handheld as the swarm |
| Who verifies it? | The known image after every scan, and a second scan of "nobody found" while no other scan waits | No other computer has the input |
| Who divides a batch? | The handheld: `any` takes a free core or room in the swarm | The client knows neither |

1,453 HIT-UAV files in field mode, with five drones, 100 Mbit/s links and 31 scan cores. These are single runs on a host with a load of 30 to 85, where the drones share the handheld's cores.

| `--scan-on` | Images per second |
|---|---|
| The previous code, on 600 files | 56, and 66 with `--parallel 16` |
| `swarm` | 59 |
| `auto` | 124 |
| `handheld` | 198 |

`auto` was slower than `handheld` there. The likely cause is the shared host, on which the drones add no core; it was not measured on separate computers.

35,000 files on a handheld with four cores, 20 Mbit/s links and reports took 776 s at a load of 60 to 190. All succeeded, 20,361 of them locally, and 30,439 had detections.
The handheld's own process took 17 ms per image, and 512 MB at its peak. That run did not check the reports' delivery.
With 5,000 files, which took 81 s, the post had all 4,334 reports about 40 s later, and none had lost its pictures to a full queue.

## Decoding once

The handheld decoded an image separately for its upload, its preview and its report. With one decoding, its processor time fell from 39–43 to 33 ms per image, on the same loaded host. The target of 12 ms was missed.
The profile then had classification at 5.3 ms, decoding at 4.0, the preview at 3.8, the frame's preparation at 3.7, the event loop at 2.4, and quantization at 1.8. The crops took 5.4 ms, and have since become 2.7 times as fast in their benchmark.

An intact clip was decoded on up to four threads, until that was removed: one minute of H.264 took 6.6 to 7.6 s instead of 9.6 to 10.1 s, at a load of 85. It [was wrong for HEVC, and then for MPEG-4](bugs/bug-new-damaged-video-repeats-reports.md).

## Parallelism

`submit` estimates the number of jobs that fills the path from their latencies (`batch/limiter.go`). Adding or removing one for each finished job oscillated, and used 77% of a modelled link with 30 ms of service
and 500 ms of delay. Going half of the way to the estimate uses over 95%. A real 20 Mbit/s link was 95% busy with 200 KB jobs.

On a 100 Mbit/s link without configured rates, the batch often stayed at the default of 20 Mbit/s. With uploads to several drones no link is measured alone, and the competing flows used 93% of the radio's estimate,
so its least probe of 0.4% never proved a higher rate. An unconfigured radio without a recent queue now probes by 25%. In alternating runs at a load of about 75, the goodput rose from 25 and 64% of the link to 82 to 85%.
At a load of 180 it was still only 29%.
