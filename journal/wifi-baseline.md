# The baseline on Wi-Fi

This is the protocol before any tuning for Wi-Fi, at commit **31f5f2af**, with the [default radio settings](wifi-defaults.md). From here on, the model changes only to correct an error, with both figures recorded.

Each run has the scenario's real images, 16.7 messages for each job, and one mayday for each 600 jobs, so almost no run has a mayday. The seeds are 101 to 103. `three_radio` uses the same two channels as `two_radio`,
and gave identical figures in the one run that compared them.

```sh
swarmnet simulate scenarios/wifi-small.yaml --seed 101 --job-rate 3 --message-rate 50 --set radio.wifi.profile=two_radio \
  --set 'messages.maydays=[{per_s: 0.005}]' --set drain_s=20
```

## 150 drones: no load reaches 99%

`wifi.yaml` for 30 s, with a drain of 10 s. Each cell has the jobs on time of those offered, by seed.

| Jobs/s | `two_radio` and `three_radio` | `europe` |
|---|---|---|
| 0.3 | 5 of 8, 8 of 8, 9 of 9: **88%** | 5 of 8, 8 of 8, 9 of 9: **88%** |
| 1 | 18 of 30, 23 of 33, 34 of 39: 74% | 10 of 30, on seed 101 |

The mesh is the limit. On `two_radio` its channel is 56 to 70% busy at 0.3 jobs/s, mostly with beacons and control traffic, while the access channel is 30% busy. In two of three seeds some messages are still undelivered after the drain.
The earlier model's 6 jobs/s had no collisions, and no link beyond 1.7 km.

## 25 drones

`wifi-small.yaml` for 60 s, with the three seeds pooled: 111 to 738 jobs a cell.

| Jobs/s | `two_radio`, simulated | `two_radio`, real processes | `europe`, simulated |
|---|---|---|---|
| 0.5 | | | 98.2% |
| 1 | **99.0%** | | 97.0% |
| 1.5 | | | 98.3% |
| 2 | 98.9% | 98.1% | 93.1% |
| 2.5 | 95.4% | | |
| 3 | 97.9% | 97.2% | |
| 3.5 | 86.1% | 93.1% | |
| 4 | 82.7% | 74.5% | |

One or two jobs in a hundred are refused at any load, mostly because the signal threshold leaves a handheld without a drone. The rate at 99% is therefore noise, and the comparison uses the rate at which the curve finally falls.
It passes 95% at 3.1 jobs/s in the simulator and 3.3 on real processes, and 90% at 3.3 and 3.6: **5 and 7% apart.** The emulator's lag p99 was 3.4 to 3.6 ms, and the access channel's busy time agreed within 3 points in ten of twelve pairs of runs.
The message p99 is 1 to 23 s even at 1 or 2 jobs/s.

**Maydays cause a collapse.** With the scenario's own 0.5 maydays a second, 23% of the jobs are on time at 1 job/s, and 20% at 2 (seed 101).

## The full load

Offered all of `wifi.yaml` for 10 s, the swarm finishes none of 3,077 jobs. The simulator then needs about 3 s for each simulated second, with six workers on a busy 32-core host, so **it misses real time**.
The air takes 41% of the processor time, and most of that is the one access channel, which one thread runs. That should fall once the handhelds use several channels, but it could not be measured.
