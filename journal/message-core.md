# A smaller message core

**Problem.** The message package had 6,153 lines and 126 constants, against an aim of 4,600 and 75. An earlier [ablation](message-ablation.md) had shown that a heuristic is
about ten lines, so I first merged mechanisms that did the same job, and then switched off the heuristics that were left. It ended at about 5,510 lines and 91 constants, 70 lines of which are the new
[repeat of a mayday](message-persons.md#a-repeat-in-a-stream-of-its-own). The aim is missed. About ten constants did not go with a mechanism: they became a factor in their one formula, or another constant of the same meaning.

## Merged mechanisms

| Before | After |
|---|---|
| Eight datagram formats for announcements, requests, receipts, blocked messages, marks, mark queries, a partner's marks and a ferry's requests | One list of summaries, each with a verdict. A recipient's receipts and requests share a datagram |
| A mark datagram that advanced the recipient's cursor, the sender's answer to a blocked recipient, and a rule for a buffered copy with an obsolete predecessor | A holder that knows the predecessor to be delivered announces the message without one |
| Mark slots with two sorted indexes, raise counts and a repair of duplicates | A set-associative table. It has twice the capacity, so that more than 99.9% of the latest 65,536 streams stay |
| Three queues of silent destinations with timers, and a chain of probes after each answer | A leaky bucket for each rank, which an answer empties |
| A task, a stream link, sparse slices of both, and type switches in two owners | Each kind of holder embeds the task in its payload |
| A flag by which a recipient asked for all announcements again, and a rule for urgent successors | A timeout announces the first 128 of the stream |
| A count of unstored predecessors, with five places that maintained it | One function that looks at the predecessors again |
| Separate paths for a message that arrives in order and one that is buffered | One path |

The cells below are geometric means of simulator seeds 31 to 38: message p99 in seconds / submissions, transmissions and announcements per message. In *corridor* and *reports* the p99 is that of findings.

| Load | Before the merge | After |
|---|---|---|
| Rough: 10 drones, 150 messages/s with teams and all hands, crashes and pauses | 0.74 / 2.55 | 0.74 / 2.55 |
| Split: 10 drones, 333/s, a partition of 10 s and absent handhelds | 11.2 / 3.94 | 11.2 / 3.95 |
| Long: 18 drones along 7 km, 3 Mbit/s and 30 ms, 60/s with 30% of 20 KB | 1.57 / 2.49 | 1.57 / 2.49 |
| Incast: that strip at 6 Mbit/s and 5 ms, 250/s with half of 20 KB | 4.5 / 3.53 | 5.1 / 3.74 |
| Flood: 6,660/s on 8 Mbit/s access radios | 13.6 / 2.16 | 13.8 / 2.15 |
| `corridor.yaml`, 12 s | 0.55 / 5.38 | 0.57 / 5.38 |
| The load of `reports.yaml` on 10 drones | 0.56 / 3.00 | 0.52 / 3.01 |

Incast moves between 4.3 and 5.2 s with any change, even one that cannot matter.

## Heuristics, switched off one at a time

Only the loads and figures that moved beyond that noise are named.

| Switched off | Effect | Decision |
|---|---|---|
| The second push of an urgent message | None | Deleted. The sender and the custodian both push it anyway |
| Half the timeout for an urgent message | Rough: urgent p99 fell from 1.06 to 0.78 s | Deleted |
| Retry tokens for announcements and probes | None | Deleted. A silent destination has its own budget, and any other has just answered |
| A backup that escalates without taking over | None | Deleted |
| The list of tried drones | None | Replaced by a choice that grows more random |
| No direct delivery while throttled; no pipeline behind a failed submission; the reset of an idle window | None | Deleted |
| The round-trip estimate | 15 to 21% more datagrams in incast and flood | Kept |
| The gradual fall of the throttle's interval | Flood: 43 jobs instead of 57 | Kept |
| Requesting from urgent senders first | Incast: urgent p99 2.3 s instead of 1.3 | Kept |
| Two requests per announcement at most | Incast 8.4 s, long 2.1 s | Kept |
| Direct delivery to the unblocked recipients; blocking the successors of a failed submission | None, but tests of absent team mates fail | Kept |
| A backup's takeover of a stream; no silence without coverage; the urgent rank of probes; pushing a mayday to a silent recipient; a new baseline at the minimum window; the report to a new partner | None | Kept without a measurement: these loads have no long absence, no changed path and few all-hands messages |

**Wrong deletions.** None of these loads had a shared channel. The retry tokens of delivery and the rule against direct delivery while throttled both bound traffic that congestion itself causes, so
they were restored. The second push and the shorter timeout of an urgent message returned with them.

## What is left

The rest is features that a test or a promise requires: ferries (630 lines), the inbox with its retention and allowances (460), the outbox with quotas and backlogs (600), formats, sealing and
conversion (670), delivery (970), and the paths into custody (1,300). I considered four larger cuts and built none.

| Idea | Why not |
|---|---|
| A ferry takes its copies into custody | Each crossing would leave a pair on both sides, and these would load further ferries, so the copies have no bound |
| Ferries volunteer, without a poll | A drone cannot tell that it is leaving without the others' positions, which the router does not have |
| A submission is a delivery to a drone | A team message has a predecessor in each stream, which the dispatcher's single order cannot express |
| Repeats replace the escalation of predecessors (90 lines) | Every urgent message behind an undelivered one would arrive twice |

## An overloaded mesh channel

With 150 drones on one 802.11a mesh channel and 266 messages/s (20 s, one seed), urgent p99 is still 6.5 s. All but one of the 15 slow urgent messages went to the command post, and none had an undelivered
predecessor, so the order is not the cause. The throttle cannot help, since a typical sender sends once in 10 s. There were 2.3 announcements per message, so longer delays for backups and probes may help. That is not measured.
The cause turned out to be [a storm of handshakes](mayday-on-one-channel.md).
