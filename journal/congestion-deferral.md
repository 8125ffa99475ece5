# Deferring recovery work on a congested mesh

**Problem.** At 59d20f02, `wifi-overload.yaml` never recovered from its surge. Five minutes later two thirds of its messages were undelivered, and urgent ones had a p99 of 174 s.
[The window](flow-control.md) had closed within 4 s, so new messages were not the cause. I counted the bytes that drones gave to their links, by protocol. The mesh and the access paths carry about 1,500 KB/s without a collapse.

| 40 s after the surge, seed 9601 | KB/s, summed over all hops | Cause |
|---|---|---|
| Third copies, custody's queries and pings | 1,360 | Every stored message was overdue |
| Announcements, mostly of senders, their own deliveries, and the replies | 730 | A sender that is asked for one message takes over its whole stream, outside any window |
| Floods | 250 | An announced message that is over 10 s old starts a stream check, and its age includes the wait at its sender |
| Repairs of the mission log | 150 | The reports that flow control delays look like lost events |
| The drones' deliveries and receipts | 390 | |

Each of these treats a late answer as a lost one. Each had a limit per node, and 2,650 nodes' limits add up to more than the channel.

**Decision.** One value, `Environment.Deferral`, is added to the timers of all such work. A drone sets it while its paths are congested or its window has a backlog, and its handhelds read a flag in its beacon.
It is 0.4 s for each drone of the swarm, up to a minute. The deferred work of a swarm thus has the same total rate at any size, a small swarm loses only seconds, and a lasting congestion stops nothing for good.
Repairs, urgent messages, and third copies for an absent recipient are not deferred.

| Option for the handheld's signal | Why not |
|---|---|
| A bit in the reports | A sender without new submissions gets no report, so it would keep a stale value for tens of seconds after the congestion |
| A tighter retry budget | An answered retry returns its token, and a request starts a whole stream. The traffic is then clocked by the recipient and not by the window |
| A flag in the beacon | Chosen. It shares the byte of the upload count |

## Each step

`swarmnet simulate wifi-overload.yaml --seed 9601`, one run each. The surge lasts from 15 to 30 s. Airtime is that of data frames on the mesh channel: 0.8 to 1.2 before the surge, and over 3 in a collapse.

| Cumulative | Airtime at 20–30 s; 45–50 s | Jobs/s on time at 18–30 s; from 33 s | Urgent p99 |
|---|---|---|---|
| 59d20f02 | 7.1; 5.4 | 49; 17.4 | Not all arrive |
| Deferral, while the paths are congested | 6.9; 5.1 | 48; 17.3 | 39 s |
| [Longer access paths](narrow-mesh.md#carrying-the-whole-load) | 6.4; 4.2 | 48; 17.4 | 34 s |
| Deferral while a window has a backlog too, no stream check after a push, and a limit on jobs by the busy share | 5.7; 0.9 | 33; 18.4 | 12 s |
| [A lower limit while the neighbors' jobs wait](narrow-mesh.md#jobs-in-an-overload) | 4.3; 0.6 | 29; 19.5 | 8.3 s |
| Windows that grow with the busy share | 3.2; 0.6 | 35; 20.2 | 8.8 s |
| Random intervals between grants, and the backlog's later drain at full rate (dfcbdb0f) | Not recorded | 26; 18.7 | 6.8 s |
| Smaller idle windows, an old backlog yields, no hedges, and deferred comparisons | 2.9; 0.9 | 28; 20.4 | 7.5 s |

The scenario offers 20.5 jobs a second from 33 s on. In the run of the row with dfcbdb0f, all 88,468 messages arrived, with a p99 of 109 s.
The last row's design on a new seed, 9701, has 19.5, 27.4 and 18.9 jobs a second on time before, in and after the surge, which is 98.7% and 98.5% outside it. All 88,507 messages arrive, with a p99 of 125 s, and urgent ones have 3.7 s.

## The window after a collapse

Once the mesh recovered, it stayed idle for 25 s. A window of two messages gets a sample every few seconds, and averaged 8 loads and 16 round trips. A sample now has a weight of at least 1/(2 × window).
A narrow window grew by 6% in a round trip whatever the load, and now grows by up to 25% as the load falls to 0.

The backlog then drained at 1,000 messages a second, and 9% of the jobs after the surge missed their deadline. A backlog that has waited 10 s now adds 0.6 to each load sample on a narrow mesh.

## Wrong guesses

- That the protocols' feedback was the whole loop. Without it the mesh still stayed collapsed: the radios' own retries and the jobs' copies suffice.
- That the slow urgent messages were those behind a backlog. Most had no predecessor. They cross six or more hops, of which a collapse makes some unusable for a second at a time.
- That bulk should pause while the channel is busy. Its airtime fell only from 2.6 to 2.2, because the drones at the edge do not sense the congestion that they cause.
- That hedged urgent messages help under any load. On the full narrow mesh they tripled the urgent bytes, and the p99 was 16 s.

## Three guarantees that the window had weakened

| Guarantee of the former throttle | State |
|---|---|
| Large messages keep 50 a second on a slow mesh while jobs are shed | Restored, with its test |
| The rate is 40 times the guaranteed one 12 s after a lag | Restored: `growthTime` is 5.5 s again. Overload trial 17, for which it had been raised, passes |
| A backlog keeps 5% of a congested radio | **Not restored.** It contradicts `TestRandomOverloadTrials`, which needs 85% of the best goodput. Seed 18011 keeps 73 to 77% at 5%, and 94% at 3% |

At 5%, that swarm takes 400 of the 420 messages a second that it is offered. The share counts a submission, but the delivery, the reports and their acknowledgements use the same radios.
I suspected repeated submissions. They were under 2% of all, and a longer wait before them changed nothing.

## A slow ferry

Seed 910244 of `simulate --wifi` at 59d20f02 seemed to keep the copies of a delivered message. Nothing was stuck. The swarm was split for good, its mesh was 45% busy, and retries were about 3 s apart in each contact of 13 s.
The ferry was loaded in its second contact, delivered in its second contact on the other side, and the trial ended in the next. With two more crossings, the same seed passes.

## What stands in the way

**Urgent messages have a p99 of 3.7 to 7.5 s, against a target of 2 s.** In its first second, 150 idle drones each grant an upload and open their windows, and the mesh has 4 frames on the air for 5 s.
No signal crosses the swarm sooner. Half of the late urgent messages are from those seconds. The others meet the 2.7 to 3 frames that 28 jobs and 200 messages a second leave.

In a small overloaded swarm, [messages now displace more jobs](check-of-congestion-deferral.md#found): with 16 drones and faults, 53 and 63% are on time instead of 62 and 81%.

**Third copies and their release are late in about one Wi-Fi trial of 200.** Every change of timing moves these failures to other seeds, so the seeds that failed at 59d20f02 now pass without that proving a fix.
At 5eb4c66a, `simulate --wifi` fails on these seeds from 980000 on, in a run that I stopped before its 450th. None loses a message.

| Seed | Failure | Without custody's deferral of third copies and their queries |
|---|---|---|
| 980120, 980176 | A message for an absent recipient shows two copies or none 15 s after the last fault | It fails too |
| 980224 | A distant holder still has two delivered messages 58 s after their receipts. Other networks fill the 20 MHz mesh of its 22 drones | Not run |
