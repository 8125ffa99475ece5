# Telling a queue from jitter, a delay step and a busy channel

**Problem.** A link [sets its rate by queueing delay](delay-window.md), which is its one-way delay above a *baseline*, the delay of a packet that met no queue. Jitter, a longer path and
the wait for a shared channel raise the delay too. A link that takes them for a queue slows down without need. One that takes a queue for them fills it, and then learns its drops as radio loss.

## Links of their own

| Symptom | Change |
|---|---|
| At long delays, the allowance for jitter hid a whole queue | Packets stay in order, so each packet of a dense flow has nearly the largest jitter. The allowance is now at most the smallest of the peak delays in intervals of 128 packets |
| A stalled sender took its own pause for the bottleneck | A sample in which the sender paused while the queue ran empty does not count as limited |
| A window of 4,096 segments stalled at 50 Mbit/s | It has 8,192, and acknowledgements carry run lengths instead of a bitmap |
| A rise in delay of 5 to 9 ms lowered a radio's estimate without end | The capacity stays while the served rate merely follows the offered rate down |
| The links of a flooded narrow radio broke, because its queue was hidden in the baselines | Drops in two successive samples lower the radio's rate |
| Behind 100 ms of delay, jitter ended a probe for a higher rate | A large probe tolerates a part of the jitter, since it would build a long queue at the limit |
| One sample across a step of the delay cut the rate to 1% | A sample without drops can lower the rate only by a bounded factor |
| The drops of a full queue were learned as radio loss | A loss is the radio's only if the acknowledged rate falls with the offered one. A full queue would deliver as much as before |

The sender now states in each packet how long its acknowledgement may wait, in place of two flags and a rule at the receiver. That and the run lengths are part of packet version 4.
Messages get half of a saturated link again, instead of a fifth.

## A shared channel

Senders that do not sense each other starve a link for 100 ms at a time. The rate then fell to 1% and paused, and the upload stayed slow after the channel had become idle.

| Option | Verdict |
|---|---|
| The rate follows the delay, as on other links | The share changes faster than a rate can follow |
| **The rate stays at the capacity, and only the window bounds the queue** | Chosen. Carrier sense already divides the channel. The capacity is measured against the time that other senders left free |

[link.md](../docs/link.md#limits) says how often the tests still miss their limits on other seeds.
