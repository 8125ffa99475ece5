# Processor time on one host

**Problem.** The aim was 20% fewer cores than b029730, for drones and for handhelds.

A drone's profile is flat. In `perf` on `small-host.yaml`, 42% is in the kernel. Sleeping and waking take 13%, the socket 13%, the Go
scheduler and its monitor thread 11%, the store 8% and the audit log 3%. Three quarters of a drone's ticks deliver a packet, and only
13% have nothing for the node, so few can be saved without delaying packets. On the handhelds, encoding previews took 14% and the first
key agreement of each pair 7% of a 25 s run.

`peak.yaml`, 25 s, on a 32-core virtual machine that ran nothing else. Cells with two figures are two seeds. Identical runs differ by
several percent, so only the pinning is clearly outside the noise.

| Variant | Cores per drone | Cores for handhelds | Job p99, ms |
|---|---|---|---|
| b029730 | 0.091, 0.083 | 8.2, 7.0 | 545, 510 |
| ad0c39b with half the syncs | 0.083, 0.080 | 6.7, 6.5 | 482, 475 |
| That on tmpfs | 0.081, 0.078 | 6.5, 6.2 | 488, 478 |
| That with `GOGC` 350 instead of 120 | 0.086, 0.083 | 7.5, 6.7 | 486, 478 |
| That with each process pinned to four cores | 0.080, 0.072 | 6.6, 6.0 | 490, 475 |
| That with each process pinned to one core | 0.068, 0.068 | 5.6, 5.6 | 504, 482 |

I expected rarer garbage collection to save 2%. It saved nothing, and cost 31 MB a drone. Fixed pinning reaches the aim, but it
lengthens the tail, and a drone at a hotspot could not leave a core that it shares with five others.

So only the loop's thread is pinned, to the core that it is on, and it is released whenever it wakes late. A second series, at c854b51:

| Variant | Cores per drone | Cores for handhelds | Job p99, ms |
|---|---|---|---|
| b029730 | 0.088 | 7.4 | 494 |
| Not pinned | 0.087 | 7.5 | 480 |
| Released when 1 ms late | 0.083 | 7.3 | 473 |
| Released when 2 ms late (**chosen**) | 0.078 | 6.8 | 469 |
| Released when 5 ms late (another seed) | 0.077 | 6.8 | 476 |
| 2 ms, with `GOGC` 60 (that seed) | 0.079 | 6.9 | 474 |

Six more runs of this series are left out, because the virtual machine waited for its host's cores during them.

This gain belongs to the testbed. A real drone has its processor to itself, so field mode does not pin. The only change here that
helps it is that the clock no longer makes two system calls a tick, which were 1.1% of the profile.

Kernel AIO for commits was not tried. The write would have to run on the event loop, where a stalled card would block it.

## A second pass

Here variants ran at the same time on `small-host.yaml`, on a busy host. Repeats of a comparison differed by up to 4%. A tick starts
with cold caches, so even a map increment costs a microsecond. The shares are those of `perf` before each change.

| Change | Share removed | Helps a field device |
|---|---|---|
| The hot spot search bounds each tile instead of each row | 2% of a drone | Yes |
| The scan process collects garbage after ten frames instead of two | 1% | Yes |
| Tick counters and the disk's fault are not updated in every tick | 1.3% | Yes |
| The scrub slows down while the log turns over anyway | 0.7% | Yes |
| The watchdog of the scan process no longer lists each thread's directory | 1.3%, on a saturated host | Yes |
| The check of the pinned thread runs every 20 ms | 1.5% | No |
| Paced pieces that compute nothing end on the loop's timer. A Go timer cost up to three wake-ups for each | 5%: 0.082 against 0.086 core | No |
| Previews have their own gray JPEG encoder | 2.2 ms for a real 640 x 512 image, against 4.7 | Yes |

The first six together gave 0.096 and 0.092 core against 0.107 and 0.099. These gained nothing:

| Trial | Cores per drone, with and without |
|---|---|
| Profile-guided optimization, from 200 profiles of `peak.yaml` | 0.108 and 0.104 against 0.107 and 0.099. It recompiles every package |
| Huge pages for the program text and the heap | 0.081 against 0.081, and 14 MB more |
| `O_DIRECT` for commits | 0.100 and 0.093 against 0.096 and 0.092 |
| A tick of 4 ms while the loop lags, on two saturated cores | 0.111 against 0.111, although a third of the ticks went away |
| No pinning, on two saturated cores | 0.113 against 0.115 |
| A third Go processor for the handhelds | 0.54 against 0.53 cores for them |
| The preview encoder for color crops | 0.53 against 0.54 ms each |

I expected most from the first two, since they address the cold start of every tick.

The handhelds' profile stays flat. Their syncs with the worker's wake-ups are 13%, `sendmmsg` 8%, the history and its JSON 5%, and generating the
load 3%. Without any load, 547 handhelds take 0.54 core, a third of what they take at peak. A commit interval of 28 ms would save an
estimated 5%, and add about 25 ms to the message p99.

The result at 362d573, on `peak.yaml` at full length, alternating with b029730 on a machine that ran nothing else. Each cell has b029730 first.

| Seed | Cores per drone | Cores for handhelds | Job p99, ms | Message p99, ms | Job p99 of 362d573 on tmpfs |
|---|---|---|---|---|---|
| 5201 | 0.104, 0.071 | 8.7, 6.7 | 1,701, 473 | 748, 123 | 471 |
| 5202 | 0.084, 0.067 | 7.3, 6.3 | 515, 473 | 174, 121 | 472 |
| 5203 | 0.082, 0.064 | 7.1, 6.0 | 506, 471 | 162, 118 | 474 |

The first run of b029730 waited for its host's cores, so that row overstates the gain. Drones take 21% less, and handhelds 14%, which misses the aim.
