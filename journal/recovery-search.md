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
