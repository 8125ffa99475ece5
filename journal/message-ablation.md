# Switching off the heuristics of messages, custody and routing

**Problem.** The three packages had 10,750 of the core's 20,500 lines, against an aim of 16,000. I expected many heuristics to be
patches for single scenarios, and their removal to save a thousand lines. It saved about 100, and converting the old inbox in one pass at
start saved 25. The fixes of the same day took that back: message has 6,143 lines where it had 6,158, and custody 2,000 where it had 1,943.
A heuristic is about ten lines. The rest is features: ferries, backlogs, marks, retention and recovery from damage.

## Messages and custody

Each cell is message p99 in seconds / datagrams per message (submissions, transmissions, announcements, custody queries, pings and repairs).
They are geometric means of three simulator seeds, or two for *split*. Most heuristics had never acted in the first four scenarios, so I added the last two.

| Scenario | Drones | Load |
|---|---|---|
| Rough | 10 | 150 messages/s on rough radios, with three crashes and four pauses |
| Absent | 10 | 100/s, ten handhelds offline for 6 s, a crash and a partition |
| Flood | 4 | 2,000/s on 8 Mbit/s access radios |
| Long | 18 | 60/s, 30% of them 20 KB, along a 7 km strip of 3 Mbit/s, 30 ms links |
| Incast | 18 | 250/s, half of them 20 KB, along that strip with 5 ms links, and a crash |
| Split | 10 | 333/s among 250 handhelds, with a partition of 10 s and a crash |

| Switched off | Rough | Absent | Flood | Long | Incast | Split | Decision |
|---|---|---|---|---|---|---|---|
| Nothing | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 27.50 / 6.42 | 9.96 / 4.98 |  |
| Direct delivery behind a refused message | 0.22 / 2.75 | 5.96 / 4.43 | 5.33 / 2.20 | 2.41 / 2.64 | 24.88 / 6.17 |  | Deleted |
| Early expiry of an urgent request | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 27.50 / 6.42 |  | Deleted |
| Early expiry of an overtaken request | 0.22 / 2.75 | 5.95 / 4.44 | 6.87 / 2.21 | 2.37 / 2.64 | 25.28 / 6.48 |  | Deleted |
| An estimate of the relayed round trip to a partner | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 |  |  | Deleted |
| Longer timeouts for the second drone of a pair | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 27.50 / 6.42 |  | Deleted |
| The retry budget and its queue | 0.22 / 2.75 | 5.97 / 4.39 | 5.33 / 2.20 | 2.41 / 2.64 | 27.50 / 6.42 | 9.96 / 4.98 | The queue is deleted; a denied retry sets its own timer |
| Restarting all probes when coverage returns | 0.28 / 2.75 | 5.99 / 4.52 | 5.33 / 2.20 | 2.41 / 2.64 |  |  | Replaced: a handheld without coverage counts no silence |
| Pushing an urgent message twice | 0.23 / 2.74 | 5.95 / 4.37 | 6.04 / 2.20 | 2.40 / 2.65 |  |  | Deleted, then restored |
| Writing a pipelined message early | 0.23 / 2.75 | 5.96 / 4.41 | 6.82 / 2.18 | 2.36 / 2.62 | 27.83 / 6.49 |  | Deleted, then restored |
| Serving the unblocked recipients of a blocked message | 0.30 / 2.74 | 5.94 / 4.41 | 5.33 / 2.20 | 2.41 / 2.64 |  |  | Kept: it gains |
| Jitter and queue delay in the choice of a drone | 0.21 / 2.75 | 5.99 / 4.37 | 6.85 / 2.22 | 2.38 / 2.65 |  |  | Kept: it gains |
| Longer timeouts on a working link | 0.22 / 2.91 | 5.95 / 4.70 | 5.67 / 2.23 | 2.41 / 2.64 | 31.29 / 10.61 |  | Kept: it gains |
| Halving the submission window at a failure | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 34.74 / 9.11 |  | Kept: it gains |
| Shrinking any window | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 27.33 / 10.27 |  | Kept: it gains |
| The round-trip estimate | 0.20 / 2.75 | 5.97 / 4.41 | 6.21 / 2.70 | 2.46 / 2.72 |  |  | Kept: it gains |
| Requesting twice per announcement | 0.22 / 2.75 | 5.95 / 4.43 | 6.45 / 2.20 | 2.88 / 2.67 |  |  | Kept: it gains |
| Ranks of probes | 0.22 / 2.75 | 5.92 / 4.47 | 5.33 / 2.20 | 2.41 / 2.64 |  | 9.94 / 5.91 | Kept: it gains |
| Faster pings while a copy is unconfirmed | 0.25 / 2.75 | 5.96 / 4.36 | 5.33 / 2.20 | 2.39 / 2.63 |  | 9.97 / 4.99 | Kept: it gains |
| Pacing within the window | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.33 / 2.65 | 30.89 / 6.59 |  | Kept: a test fails |
| Repeating all after a lost announcement | 0.21 / 2.75 | 5.96 / 4.36 | 5.18 / 2.20 | 2.41 / 2.64 | 29.55 / 6.41 | 9.97 / 4.94 | Kept: a test fails |
| Repeating urgent successors together | 0.21 / 2.76 | 5.96 / 4.42 | 5.92 / 2.17 | 2.42 / 2.66 | 26.41 / 6.63 |  | Kept: a test fails |
| Repeating a request that has become urgent | 0.22 / 2.75 | 5.95 / 4.44 | 5.12 / 2.20 | 2.28 / 2.63 | 26.47 / 6.60 |  | Kept: a test fails |
| Repairing a sequence in order | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 33.00 / 7.20 | 9.96 / 4.98 | Kept: a test fails |
| More time for a busy partner | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 30.48 / 7.12 |  | Kept: a test fails |
| Skipping custody for an old, delivered message | 0.22 / 2.75 | 5.95 / 4.44 | 5.37 / 2.20 | 2.41 / 2.64 | 27.50 / 6.18 |  | Kept: documented |
| Two probes per answer | 0.22 / 2.75 | 5.96 / 4.36 | 5.33 / 2.20 | 2.41 / 2.64 |  | 10.00 / 5.02 | Kept: a sender with thousands of recipients needs it |
| Slow mark queries unless the recipient restarted | 0.21 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 |  | 9.96 / 4.98 | Kept: 150 drones would exceed the flood limit |
| Pushing a mayday to a silent recipient | 0.22 / 2.75 | 5.97 / 4.39 | 5.33 / 2.20 | 2.41 / 2.64 |  | 9.95 / 4.98 | Kept: it would wait 15 s for a probe |
| Reusing the choice of partner | 0.24 / 2.76 | 5.93 / 4.41 | 6.34 / 2.18 | 2.24 / 2.63 |  |  | Kept: it saves processor time |
| Avoiding a busy partner | 0.23 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.33 / 2.65 |  |  | Kept: acknowledgement p99 347 against 533 ms |
| Offering again to the same partner | 0.25 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 27.19 / 6.58 |  | Kept: acknowledgement p99 14 against 18 s in incast |
| No repair into a long queue | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 25.55 / 6.49 |  | Kept: it bounds that queue |
| Repeating an offer that a full queue refused | 0.22 / 2.75 | 5.95 / 4.44 | 5.33 / 2.20 | 2.41 / 2.64 | 24.86 / 6.33 |  | Kept: urgent p99 0.6 against 1.1 s in the flood |
| Telling the previous partner | 0.24 / 2.76 | 5.95 / 4.45 | 6.50 / 2.21 | 2.41 / 2.64 |  |  | Kept: an old standby would linger |

The reasons without a figure are arguments, and were not measured. In a short `shuttle.yaml`, only the closest-approach rule of the ferries changed the
number of copies, from 383 to 216. That scenario has one ferry with a plan, so it cannot judge the other three rules, and they stay.

### Wrong guesses

- **Three seeds are enough.** They leave about 20% of noise in a p99. With 80 seeds of *rough*, writing a pipelined message early moved the
  acknowledgement p99 from 372 to 357 ms, and it stores 396 messages of 20 KB in 3.8 s instead of 4.5. The second push moved the flood's
  urgent p99 from 519 to 475 ms over 20 seeds. Both came back.
- **The link's failure detector can replace the pings of a live partner.** That would save about 8,000 pings in 15 s of `reports.yaml`, at most. But two tests
  require a repair when the link lives and the partner's protocol does not answer.

## Routing

Each cell is loss in percent / p99 in ms: the mean of three seeds of `routing-study` with 60 drones for 12 s.

| Switched off | Valley | Partition | Storm |
|---|---|---|---|
| Nothing | 0.08 / 96 | 0.26 / 73 | 0.07 / 136 |
| Avoiding drones that a datagram has passed | 0.24 / 97 | 0.27 / 75 | 0.13 / 141 |
| A second copy on weak links of long paths | 0.02 / 121 | 0.25 / 87 | 0.13 / 148 |
| Adopting the handhelds of an unreachable anchor | 0.08 / 96 | 0.31 / 73 | 0.09 / 135 |
| A penalty for stale routes | 0.11 / 97 | 0.26 / 75 | 0.08 / 143 |
| Correcting a neighbor's old record | 0.07 / 95 | 0.27 / 73 | 0.08 / 139 |
| Two priorities of gossip | 0.07 / 96 | 0.27 / 74 | 0.08 / 135 |
| Skipping records that neighbors have heard | 0.07 / 96 | 0.29 / 76 | 0.09 / 145 |
| Keeping routes across a false break | 0.08 / 96 | 0.26 / 73 | 0.07 / 137 |
| A new sequence number for a new link | 0.07 / 97 | 0.28 / 73 | 0.08 / 139 |
| Avoiding an island | 0.07 / 96 | 0.27 / 73 | 0.08 / 137 |
| The anchor's advertised last hop | 0.02 / 96 | 0.28 / 76 | 0.08 / 141 |
| A relay's best mesh link | 0.07 / 95 | 0.25 / 75 | 0.07 / 135 |

The first three gain. The rules of gossip and sequence numbers are meant for 1,000 drones or for overload, which these runs lack, so they stay.

I removed the last two, together with the mesh links that drones advertise to handhelds. Over 110 seeds of *rough* nothing changed, but a handheld could
then no longer reach the second drone of an island. Removing only the last two saves about 25 lines. It changed which cases of a job test at 0.25 Mbit/s pass,
which already failed on 5 of 16 other seeds, so routing is unchanged.
