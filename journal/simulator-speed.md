# A smaller and faster simulator

**Problem.** The simulator is the inner loop of the work on radios. A second of `peak.yaml` took 11 s of processor time, but kept only 5.8 of 12 cores busy, and the run needed
2.6 GB before any load. The aims were `wifi.yaml` in real time on 16 cores and 1,000 drones in 16 GB, by changes to the testbed alone, with a seed still replaying a run.

## Each change's gain

Each row adds one change to the protocol of f8f3d34d. The command is `simulate peak --duration 10s --seed 3 --set drain_s=1 --workers 7`, which includes 4.5 s of warm-up. The four
builds ran alternately, three times. The host had 32 Xeon cores and **a load of 39 to 63 from other work,** so its wall times are noisy.

| Build | Wall, s | Processor, s | Peak RSS, GB |
|---|---|---|---|
| Before | 35.1, 26.8, 30.0 | 114, 108, 108 | 7.4, 7.2, 7.4 |
| Disks compress their blocks, and share the buffers that undo unsynced writes | 32.7, 33.9, 30.3 | 113, 119, 113 | 5.1, 5.1, 5.4 |
| Generated inputs are mostly zeros; small shards, a pool of workers, and evidence indexed beside the next tick | 18.1, 21.0, 30.0 | 104, 113, 115 | 2.3, 2.3, 2.4 |
| Huge pages | 18.3, 14.8, 20.6 | 92, 93, 99 | 2.4, 2.4, 2.4 |

The third row has two changes that were not timed apart; the zeros account for its memory, and the shards for its wall time. The first change left every counter of 40 fault trials as it was, and cost
them 6% more processor time. The second changes the order of simultaneous packets in swarms of 20 drones or more: job p99 was 412 ms before and 433 ms after.

| Option | Result |
|---|---|
| Only grow a preallocated file's memory as it is written | 0.46 GB live before the load, but 3.5 GB after 10 s: each log cycles through its 12 MB within seconds |
| Smaller segments in the simulator | Not tried. It would change the number of syncs and compactions, and so the figures |
| Idle workers poll with `runtime.Gosched` | 6% of all time went into the scheduler's lock. They now poll without yielding, for 0.2 ms, and then sleep |
| A matrix of mailboxes that each shard scans | Not tried with 100 shards, or 670 for 1,000 drones. A bitmap names the senders |
| End the drain early when only dead recipients lack messages | Not built. It would save most of `downburst.yaml`'s run, but miss a late duplicate |

## What limits it now

**Processor time fell by only 14%.** About three quarters of it is the production code, of which X25519 alone is 12 to 17% while pairs meet for the first time. In one process, both ends
could share each secret and each verified signature. That needs a hook in `identity`, so it was left.

The shards of a tick must all finish before the next tick. In the one second in which the host had idle cores, 12 workers took 0.86 s for 7.3 s of work, and the longest shards of the ticks summed to 0.42 s.
A worker that the kernel deschedules stalls all the others, so the preceding seconds, on a busy host, took 1.6 to 2.1 s each.

**`wifi.yaml` does not run in real time.** These are thread processor times for each of the first four seconds of load, at 0fadf1bd:

| Phase of a tick | Work, s | Least wall time on 16 cores, s |
|---|---|---|
| Shards | 2.4 to 2.8 | 0.39 to 0.57 |
| Channels | 2.3 to 3.5 | 2.2 to 3.4 |

A channel is one sequence of events, and that protocol puts all handhelds on the same one. A protocol that uses seven access channels should divide that time, but will also give the shards more work.

**1,000 drones fit into 16 GB for 20 s of load.** `simulate large --duration 20s --set drain_s=3 --workers 12` peaked at 15.2 GiB, with the garbage limited to 2 GiB. After 3 s the live heap was 8 GiB, of which
1.8 GiB were the rosters of 335 handheld processes, and 0.7 GiB each ciphers and directories. It grows with the sealed messages on the disks, which do not compress, and with the history's index.
`small-host.yaml` has 17 MB live for each drone after 100 s, so the whole 120 s of `large.yaml` will need more than 20 GB.

## The inner loop on Wi-Fi

**Problem.** Several runs of `wifi-small.yaml` and `wifi.yaml` share one host during work on the protocol, so processor time counts more than wall time. The host had **a load of 55 to 200 on 32 cores**
during these measurements. Each pair of builds ran at the same time or alternately, once unless two figures are given, and printed the same figures and counters.

| Processor s, one worker | Whole run | Warm-up | The air |
|---|---|---|---|
| `wifi-small`, 10 s of full load and 3 s of drain | 15.1 | 2.3, for 12.2 s | 4.2 |
| `wifi`, 3 s of full load and 1 s of drain | 78.6 | 47.4, for 15 s | 42.3 |
| `wifi`, 4 s of full load, with a throwaway node that spreads the access radios over 11 channels, monitors and uses the third radio | 44.9 | 13.3, for 15 s | 9.6 |

The warm-up is the largest fixed cost, and a protocol that uses all channels removes most of it, because a signal then has fewer listeners. In the last row X25519 takes 8%, garbage collection 4%,
and the trace, keys and reference scans 2 s together. The guess that start-up or the collector mattered was wrong: `GOGC=400` saved 3% on `wifi-small`.

| Change | Gain |
|---|---|
| Idle workers poll for 20 µs instead of 200 | `wifi-small --duration 5s --set drain_s=0` with four workers: 12.1 and 10.9 s before, 8.9 and 8.8 s after, and no more wall time. Without any polling, 8.5 s. The cost in wall time on an idle host was not measured |
| The two loops over a signal's listeners have no call and no unpredictable branch; a second loop serves the listeners that react | `wifi --duration 1s --set drain_s=0`: 57.9 s before and 54.1 s after, of which the air took 32.6 and 29.4 s |
| The fields of a station that other stations' frames read fill two cache lines instead of four | None: 27.5 s of air with and without it. Removed |
| Keeping the upper levels of each path's shadowing | Not built. All gains together take 11% on one channel, but 3% on eleven |
| Building without `default.pgo` | The run takes the same time (14.9 against 15.1 s) |

**The build costs more than a small run.** After a change in `net/link`, `go build ./cmd/swarmnet` took 41 to 64 processor seconds. This takes 22, because it leaves out field mode and the real processes:

```sh
GOGC=400 go build -pgo=off -ldflags='-s -w' -o simulate cmd/swarmnet/{main,simulate,scenario_flags}.go
```

The same throwaway node changed channels, overheard, sent on the third radio and met a radar under `simulate` and `bench`. Both gave 3 radar notices on access radios and 4 on third radios,
and overheard 15,796 and 14,561 packets.

## Three full-size runs up to 59d20f02

These figures include the warm-up. They are from a Xeon virtual machine with 32 cores, on which other programs kept every core busy.

| `swarmnet simulate` | Processor time | Wall time | Peak memory |
|---|---|---|---|
| `peak --duration 20s --set drain_s=1 --workers 16` | 227 s | 38 s | 3.1 GiB |
| `scenarios/wifi.yaml --duration 10s --set drain_s=1 --workers 16` | 186 s | 59 s | 1.5 GiB |
| `large --duration 20s --set drain_s=3 --workers 12` (1,000 drones) | 1,817 s | 229 s | 15.2 GiB |

A swarm of 20 drones or more is divided into shards of three drones or of up to 50 handhelds. They run each tick of 2 ms in parallel, and then the Wi-Fi channels do.
