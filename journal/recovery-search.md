# The search for stable states of the flow window

**Problem.** Two stable states of [the window](flow-control.md) had been [found by hand](bugs/bug-671-window-stays-small.md). Nobody had searched for more, and after the link storm of `wifi-faults.yaml` the swarm carried half of its messages for the rest of the run.

## The search

`swarmnet simulate --recovery` runs [the trials](../docs/simulator.md#recovery-trials). 14 drones congest a mesh only with long links and large messages, so 58% of the messages have 7 KB, and 80% go anywhere in the corridor.
Each profile's capacity is the load at which a851817e kept a message p99 of about 3 s for 50 s, on the seeds 12001 to 12003, with one job for 40 messages.

| Profile | Highest load that held; lowest that did not (messages/s) | Capacity in the trials |
|---|---|---|
| `europe` | 100, with a p99 of 2.1 to 3.8 s; 125 | 100 |
| `two_radio` | 400; 480 | 440 |
| `three_radio` | 620; 750, on one of two other seeds | 680 |

My first constants, 150, 550 and 700, came from runs of 15 s. At 80% of them the undisturbed swarm was already overloaded, because the capacity of a layout changes as its drones orbit.

**A backlog bounds the recovery.** A disturbance that stops a load of ρ for D seconds leaves a backlog that takes Dρ/(1 − ρ) to drain. So 30 s is impossible after an outage of over 7.5 s at 80%, and after one of 20 s above 60%.
The oracle therefore allows 30 s beyond that time. For a partition, a jam, a kill or a surge of jobs, the trial takes an upper bound of the backlog, so its limit is lenient there.

## What it found

| State | Cause | Change |
|---|---|---|
| All windows oscillate together, and the channel is idle half of the time | A window moved by 0.6 to 2 times the load's error in each round trip. A shared channel's load is over a second old, and rises by 2 as the traffic triples | A gain of 0.3 a second there |
| A window stays near its floor long after the congestion | The only reaction was to shrink the size, which then had to grow back | The load selects an *open share*, which has no memory. The paths never take the size below the idle one |
| An outage closes a window and slows its pacing | Each timeout counted as a message with a load of 2 and a round trip of seconds | A message without an answer changes neither size nor round trip |
| A backlog on 20 MHz never drains | An old backlog aimed at a load of 0.4, which is less than the offered load makes | It yields only while jobs wait or are shed |
| Drones in the middle starve while those at the edge keep large windows | Growth and decrease were both multiplicative, so any ratio was stable | A small window aims up to 0.3 higher |
| A load of 1 counts as a collapse | A backlog holds the load there. Lost messages then kept their slots for 20 s, and were retried once in 5 s | That needs a load of 1.25 |
| The idle size jumps between 6 and 24 | It followed the size of the latest message | It follows the mean |
| A backlog bypasses the window | After an outage, a drone refuses until it has a partner. One refusal made the sender deliver its whole backlog itself, and submit it too | It waits for the first 5 s of a link, and returns to the window with the drone's next answer. That cut the transmissions in the first 2 s from 940 to 280 (seed 12016), but not the time to recover |
| The mesh keeps queues of 5 s at a mean load of 1 | My own second version had this state. Receipts of near recipients diluted the far ones' load, and the spare load lowered it further | Far, near and linked recipients each have a mean, and a round trip above 3 s adds to the load |

The first seven changes were measured only together. Two more use the capacity better:

| `wifi.yaml`, 250 jobs and 4,167 messages a second for 30 s, seed 12001 | Jobs on time | Message p50; p99 | Urgent p99 |
|---|---|---|---|
| a851817e | 99.63% | 1.3 s; 24 s | 451 ms |
| The new rule, on 6e6bb40f with its other changes | 99.76% | 0.83 s; 14.8 s | 413 ms |
| And a load of 1.3 while no job waits | 99.76% | 0.66 s; 6.2 s | 377 ms |

The mesh's median busy share was 54% in both of the last rows. The old limit had held messages back without freeing airtime, because each link sends a frame in each hold whatever it carries.

**Near messages pass the window.** Two thirds of the scenario's messages go to the team or within 1 km, and take one or two hops against up to twenty. They waited behind far ones, in the drone and in the sender's credit.
A sender knows no paths, and the reports are frozen, so it learns its near recipients from the time of their receipts.

## Results

The seeds from 13001 were new. The trials ran just before 06a05d14, whose later changes leave a swarm of 14 drones alone. "The former rule" is the message package of 76b68115 with the same generator. Its trials cost about twice as much, so I stopped them after 27.

| | The former rule, 27 seeds | The new one, the same 27 | The new one, 200 seeds |
|---|---|---|---|
| Pass the oracle | 20 | 27 | **197** |
| Recovered within 30 s of the disturbance | 18 | 22 | 168 |
| The same, of those whose backlog allows it | 14 of 19 | 18 of 19 | **139 of 147** |

**The target of 30 s on every seed is missed.** In 53 trials the bound on the backlog exceeds it. Seven of the other eight take 33 to 48 s, and the eighth is 13057. No trial broke P1 to P4.

| Seed | Failure |
|---|---|
| 13057 | 42 s after an outage of 10 s, the p90 has recovered and the p99 is still 3.9 s |
| 13170 | 83 s after an outage of 13 s on `europe` at 80%, the p99 is still 7.4 s |
| 13188 | It recovers 32 s after a surge, and has a p90 of 6 s a minute later. I did not find out why, so it may be another stable state |

The next two tables are single runs on seed 12001. The first also includes other layers' changes, which explain the jobs.

| `wifi-faults.yaml` | Jobs on time | Message p50; p99 | Urgent p99 | Slowest report that was sent |
|---|---|---|---|---|
| a851817e | 92.2% | 11.2 s; 84 s | 4.2 s | 57 s |
| 06a05d14 | 96.0% | 1.8 s; 66 s | 3.7 s | 3.0 s, of 79 |

| `wifi-overload.yaml`, with a drain of 5 s | Jobs/s on time in the surge | On time from 3 s after it | Delivered of 88,300 | Urgent p99; slowest of 7 maydays at the post |
|---|---|---|---|---|
| The former rule | 32.5 | 97.2% | 32,412 | 4.0 s; 0.20 s |
| A backlog yields only while jobs wait | 28.5 | **94.0%** | 45,402 | 4.6 s; 0.43 s |
| And always on a large, narrow mesh, as built | 30.6 | 98.0% | 42,240 | 5.7 s; 0.47 s |

I had assumed that the neighbors' flags show when jobs need the channel. With 20 jobs a second on 150 drones, they do not. The urgent p99 there is worse in this run; earlier seeds of the former rule had 3.7 to 7.5 s, so one seed does not show whether that is chance.

## What stands in the way

- **After an outage the mesh carries few messages for about 8 s, whatever the window.** It is 60 to 70% busy while the drones admit 50 to 70 messages a second of 440 (seed 12016). Custody's repairs, third copies and hand-overs run then, and I suspect the radios' slowest rates too.
  At 80%, each such second adds four to the recovery.
- **A link storm on 150 drones congests the mesh for about 25 s with closed windows.** The messages that were on their way wait in the radios of a few drones, for up to 18 s, and the mean round trip rises to 14 s. A window cannot take them back; the link layer would have to drop them.
- **Far messages in `wifi-faults.yaml` still wait for a minute.** After the radar, an earlier version of the rule admitted about 2,400 of the 3,300 messages a second at a load of 1, so the scenario seems to exceed the capacity that is left.
- A sender forgets its near recipients in a collapse, in which their receipts are late too. Their messages then wait with the far ones until one has passed.
