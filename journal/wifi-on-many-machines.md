# `wifi.yaml` on real processes

**Question.** Does `wifi.yaml` carry on real processes at full size what it carries in the simulator? One host of 32 cores cannot say: [`peak.yaml` with real images already saturates it](../docs/performance.md#on-a-saturated-host),
and the 13 channels of the air need about one core each on top. The simulator also gives all drones the same clock and charges no processor time, and slots of airtime depend on both.

**Method.** 25 AMD EPYC virtual machines with 135 cores: 13 of three cores ran one channel each (`--air-hosts 13`), and 12 of eight ran the drones and handhelds. Their traffic passed through tunnels with an MTU of 60,000, which add about
2 ms to a round trip and use the same cores. Each run had 30 s of load, real images and paced scans. The drain was 8 s on real processes and 5 s in the simulator.

| At eba6f1dd, seed 9402 | Jobs on time | Job p50, p99 | Messages delivered; p99 | Urgent p99 | Mesh busy; collided | Emulator lag p99 |
|---|---|---|---|---|---|---|
| A third of the load, simulated | 100% | 288, 699 ms | All; 2,156 ms | 1,653 ms | 38%; 19% | |
| On real processes | 100% | 309, 709 ms | All; 2,138 ms | 1,652 ms | 37%; 19% | 12.5 ms |
| The whole load, simulated | 70.4% | 696 ms, none | 15% | 4,703 ms | 77%; 40% | |
| On real processes | 71.7% | 762 ms, none | 18% | 2,884 ms | 76%; 40% | 43 ms, above the limit of 20 |

The simulator predicts the real processes within a few percent, so it remains the instrument for design. At the whole load both report P5, and P3 for the messages that still waited when the short drain ended.

The second runs used 27 machines with 164 cores: four for each channel, and 14 machines for the nodes. Their drains were 30 and 60 s.

| At 58aab6d0, seed 9601 | Jobs on time | Job p50, p99 | Messages delivered; p99 | Urgent p99 | Emulator lag p99 |
|---|---|---|---|---|---|
| Two thirds of the load for 60 s, simulated | 99.95% | 300, 882 ms | All; 2.3 s | 582 ms | |
| On real processes | 99.61% | 345, 1,145 ms | All; 6.0 s | 768 ms | 28 ms |
| The whole load for 30 s, simulated | 96.3% | 393 ms, none | All; 41 s | 570 ms | |
| On real processes | 97.0% | 443 ms, none | All; 36 s | 1,744 ms | 64 ms |

Neither lost a message or gave a wrong result, and both runs of the whole load broke P5. **Near the capacity, real processes are worse than the simulator**: the messages' p99 is twice its limit. The lag is above the testbed's limit in both runs,
and a fourth core for each channel did not lower it. Whether the lag or the processes cause that gap is not known.

## Where the lag arises

**Question.** Which processes lag? A profile of the simulator rules out the air's processor time: all 13 channels together take about one core at two thirds of the load. 25 drones at the same density lag by only 4.5 ms on one host,
so only a full-size run can tell a slow process from the tunnels between the machines. The report now lists each process's lag.

**Answer: the machines, not the code.** 17 machines with 108 cores ran seed 9601 at two thirds of the load for 30 s, with the protocol of 58aab6d0. The lag's p99 was 33 ms, and 26 ms in the median process, so no single process is slow.
No air process used more than half of a core. But the hypervisor withheld 1 to 41% of the time of the machines that ran the air, and up to 21% of the others'. The least lag, 5 to 10 ms, was in the processes on the one machine of handhelds that lost under 1%.
My guess, the process of the 50 busy handhelds at the command post, was among those.

That run broke no promise: 99.97% of the jobs were on time with a p99 of 1.04 s, and the messages' p99 was 2.7 s, as in the simulator. The earlier 6.0 s came from a run of 60 s, so the two do not settle whether the lag caused it.

## The release's code on many machines

**Questions.** Three checks need more than one host, because `peak.yaml` alone takes 26 of its 32 cores. Does `wifi.yaml` still match the simulator? Do holder sets survive real power cuts and a real partition at the peak load?
Does `mass-mayday.yaml` meet its limits on real processes?

19 machines with 124 cores ran commit ada28941 with seed 11001, seven of them only the air. During the first run, the hypervisor withheld 1 to 32% of their time.

| Run | Result |
|---|---|
| `wifi.yaml` at its whole load, 30 s | 95.2% of the jobs on time against 97.6% in the simulator; message p99 41 s against 36 s; all delivered. Lag 44 ms, and 12 ms in the median process |
| `peak.yaml`, 60 s, with two power cuts and a partition | No violation of P1 to P4. P5 fails, since the checker does not know of the partition. The three undelivered messages of 295,072 were never acknowledged. Lag 18 ms |
| `mass-mayday.yaml` | Nothing lost, and the post's limit holds. The limits for all hands and for jobs do not. The handhelds' processes took 19 cores instead of 9, and the lag was 59 ms, so the run does not separate the protocol from its 50 handhelds in one process |

1,000 drone processes were not run on this code.

## After the work on overload

**Questions.** Where does the time of `wifi.yaml` and `wifi-faults.yaml` go on real processes now? Where are the limits of each profile at full size, on three new seeds of 60 s, and those of 1,000 drones?
The real processes need over 100 cores, and the full-size simulations about ten core-hours.

**Method.** 18 machines of 8 cores ran the real processes, six of them only the air, and 26 more the simulations. The hypervisor withheld up to 41% of a machine's time. Each simulated cell has the seeds 19001, 19002 and 19003.

| Simulated | a851817e | ab73f3cf | Target |
|---|---|---|---|
| `wifi.yaml`, jobs on time, % | 96.5, 97.6, 98.4 | 99.11, 99.15, 99.71 | 99: met. [Other seeds](copy-priority.md) had 98.95 and less |
| The same with one revocation | [33 to 37](key-broadcast.md), in short runs | 98.58, 98.93, 99.48 | Within one point: met |
| Message p99 at 210 jobs/s, s | 3.2, 2.9, 2.6 | 2.5, 2.3, 2.1 | 3 |
| The same at 250 | 53, 50, 38 | 36, 59, 34 | 3: missed |
| `wifi-faults.yaml`, jobs on time, % | 90.5, 88.0, 91.0 | 92.9, 93.7, 95.9 | 97: missed |
| Its messages' median, s | 27, 20, 28 | 6.5, 1.9, 4.1 | |
| Its urgent p99, s | 3.1, 2.0, 2.2 | **22**, 1.8, 1.9 | 1: missed |
| Its admitted jobs that missed their deadline | 0, 1, 1 | **13, 0, 6** | |
| 10 dB of ground loss, jobs on time, % | 79.5, 80.3, 86.4 | 89.8, 89.7, 92.6 | 99: missed |
| Its urgent p99, s | 70, 25, 20 | 22, 36, 51 | 1: missed |
| Two radios at 150 jobs/s, message p99, s | 76, 77, 71 | 69, 68, 62 | 3: missed. Both commits carry 100 |
| Europe at 30 jobs/s, jobs on time, % | 97.2, 94.6, 94.8 | 98.0, 94.3, 96.7 | 99: missed |
| Europe at 22 jobs/s, urgent p99, s | 0.49, 0.40, 0.45 | 0.40, 0.49, **1.1** | 0.5 |
| `wifi-overload.yaml`, urgent p99, s | 10, 11, 6.4 | 14, 8.2, 5.0 | 2: missed |
| 1,000 drones, 20 s, jobs on time, seed 19001 | | 70% | 99: [missed](large-wifi-swarm.md) |

| Real processes, seed 19001, in this order | Jobs on time | Message p50, p99 | Urgent p99 | Undelivered after 60 s, of about 300,000 | Lag p99 |
|---|---|---|---|---|---|
| `wifi.yaml`, ab73f3cf | 96.5% | 24, 83 s | 2.7 s | 0 | 111 ms |
| `wifi-faults.yaml`, ab73f3cf | 94.7% | 3.4, 75 s | 1.7 s | 0 | 45 ms |
| `wifi.yaml`, a851817e | 95.0% | 15, 77 s | 0.81 s | 142 | 28 ms |
| `wifi.yaml`, ab73f3cf | 98.6% | 9.6, 76 s | 1.1 s | 1 | 38 ms |

No real run broke P1 to P4, and all broke P5. The findings of `wifi-faults.yaml` took 0.94 s at the median. Their p99 is infinite, because it counts refused jobs.

**The load within all limits has hardly moved:** a851817e missed 210 jobs/s on only one seed. The work bought fewer refusals at and beyond the capacity, and a faster recovery.
The runs with a revocation report P3, since the checker knows no revocation. Each violation that they list is a message to the revoked handheld.

The urgent p99 of 22 s comes from 86 recipients, of which the twelve most affected are all in the crowd. That run refused 40 jobs for a lack of coverage, and a851817e refused 70 for that reason on seed 19002, so the state is probably older. Its cause is not known.
The admitted jobs that fail looked new, and the later refusal was the suspect. [Smaller runs](bugs/bug-635-neither-accepted-nor-refused.md#admitted-jobs-that-miss-their-deadline-in-a-crowd) show neither.

**Random trials of ab73f3cf.** 999 of 1,000 seeds from 1900000 pass, and 148 of 150 on Wi-Fi from 1910000, where a851817e also fails two, though others. All three failures are copies that remain 60 s after the last fault.
In 1900111 a report was sent 0.2 s before that limit, and in 1910000 the deletions were still in progress. In 1910023 both ends had lost their disks, and four messages were not yet delivered; one earlier gap had cost 30 s.
