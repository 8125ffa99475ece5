# Planning a mission

**The problem.** An operator could not find out how many drones an area needs, or which channels are legal. The only figures were those of four reference scenarios, on channels and at powers that
Linux does not allow in any country. A search for one capacity in the simulator takes one to twenty minutes, and a plan compares hundreds of layouts, so the planner needs an estimate.

A *capacity* here is the highest multiple of a load at which 99% of the jobs and messages arrive within 3 s, in a run of 20 s. `tools/plan-check` finds it to 4%. It is noisier than that:
one layout had 99.6% on time at 1.36 times its load, and 90% in a shorter run at 1.4 times.

## The estimate

Each rescuer takes the drone that a handheld would rank first, on the channel that the drone's own code would take. The estimate sums three demands at each drone: its scans, the access airtime
that it senses, and the mesh airtime of the copies and message hops around it. The capacity is where the first mean demand, weighted by the drones' loads, reaches its fitted limit.

The options were compared on 21 hovering layouts of 12 to 80 drones, at 41429818. The figures are estimate ÷ simulator. Each row has its own refit, and some have further changes, so no figure is the gain of one change alone.

| Option | Result |
|---|---|
| Rates from the SNR less 6 dB; a fourth-power mean over drones and resources | 0.75 to 4.8. Weak links cost far more than their nominal rates say |
| A fitted margin for each radio, and a steeper fall below the slowest rate | The fit chose 11 dB for access and 7 dB for the mesh. Germany's 80 MHz mesh at 14 dBm went from 2.2 to 1.05 |
| A fitted exponent of the mean | It chose the plain mean. **Wrong guess:** that the busiest drone decides. Handhelds and drones leave a busy channel |
| Interference of other cells from the signal before the loss on the ground | 8 dB of loss went from 1.31 to 0.97 |
| Overhearing, and the access path beside a 20 MHz mesh | Germany's 20 MHz mesh: 0.49 without the path, 1.5 with its whole rate, and 1.0 with half |
| A share of each cell's load spread over all channels | The fit set it to 0.03. Removed |
| The drones' own rule for leaving a busy region, iterated | Worse: a dense layout went from 1.18 to 1.77, and the two-channel layout that it was meant for only from 0.64 to 0.69. Removed |
| Less weight for the other drone of a pair | No gain. Removed |

## What the fitted layouts hid

The planner then chose fleets itself, for eight light loads. It took the sparsest layout that its own estimate allowed, where nothing had been fitted, and **three of the eight that "fitted" did not**:
their estimates were 2.6 and 5.2 times too high, and one was late at any load. An optimizer finds the errors of its model, so check its outputs, and not only layouts that a person chose.

| Cause | Change |
|---|---|
| A mesh link with 6 dB of SNR counted as a link. At 7 to 11 dB, messages were late at light loads | A link needs 12 dB |
| In a chain of 6 to 10 drones, one blockage of up to 3 s delays over 1% of the messages. Three such plans were 7 to 10 times too high | The mesh must stay connected without any one drone |
| A 20 MHz mesh carried half of what its rates suggest | One more constant |

## The last fit, and the held-out check

The 16 constants were fitted again at c2bbcb6b, on 41 hovering layouts of 3 to 80 drones with one seed each. Two further points were `wifi` and `wifi-two-radio`, at 234 and 93 jobs/s: **those two were guesses**, about 17% above the highest loads
that had passed at 58aab6d0. `wifi-europe` was left out. Its estimate is 14 jobs/s, where 10 had passed at 58aab6d0 and 30 nearly did for 15 s after the later changes.

| Find or option | Result |
|---|---|
| Plans of an independent check, with jobs of 350 to 1,000 ms, "fitted" and had 94 to 99% on time | The processors' limit falls with a job's length, and weights the busier drones. Three of the four plans are now within 5%, and one is 1.5 times too high |
| Access paths up to the protocol's 2.3 km | One layout became 2.1 times too high. The estimate counts them up to 1.2 km |
| Adding the three resources' demands in a norm | The fit chose the maximum again. Removed |
| The result | 35 of 43 within 20%, and all between 0.60 and 1.51 |

Six new layouts were chosen after that fit, and simulated on three seeds: [three are within 20%](../docs/planning.md#accuracy), and the others at 0.75, 0.78 and 1.25. **The target of five was missed.** Nothing was refitted afterwards.

**What stands in the way.** All three misses are limited by access airtime, and they go in both directions, so no constant corrects them. The two that are too low have two and three access channels.
The estimate keeps each drone on its idle channel, while loaded drones and handhelds move, and imitating one of those rules made it worse. The simulator's own capacity also varies: 70 to 90 jobs/s between the seeds of one layout.
A short run of the plan's scenario at the expected load is the better check, and costs about 10 processor seconds for 16 drones.

## Stations

Rows of cells with equal weight, then Lloyd's algorithm for the outline. Crowds attract a share of the weight, for which five values are tried.

Evenly spaced stations are the worst case for second copies, since every nearest drone is as far as possible. So the planner also tries pairs 150 m apart, which overhear each other. Jobs/s in the simulator, at 41429818 and 364a42ab:

| Layout | Single | Pairs |
|---|---|---|
| 20 drones on 22 km², mesh on channel 36 at 23 dBm EIRP | 27 | **61** |
| 20 on 16 km², all at 2.4 GHz | 17 | 17 |
| 16 on 16 km², mesh on channel 149 at 30 dBm EIRP | 47 | 36 |
| 40 on 42 km², the same | 71 | 68 |
| 80 on 81 km², the same | 84 | 78 |

Pairs win where the mesh is weak, and lose where the larger cells make the uploads slow. The estimate ranked the first and the third row correctly before it was fitted on them.

## Channels

The planner reads wireless-regdb's file and applies the node's own check, so a plan has no channel that a node would refuse. Shipping a copy of the rules was rejected, because the nodes obey their kernel's.
The scenario key `radio.wifi.channels` exists because no profile matches a real country: the United States allow Linux 6 dB less than the profiles on channels 36 to 48, and seven access channels instead of eleven.
