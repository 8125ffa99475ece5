# Slowing ordinary messages, and not transmitting during the sync

[One window](flow-control.md) has since replaced the throttle, and kept its guaranteed rates.

**Problem.** In overload only jobs were shed, so messages took the whole processor or channel, and a mayday waited for predecessors
that were stuck in full queues. A window cannot help: one message in flight from each of 2,500 handhelds is already five times the peak load.

**Choice.** Each drone runs one controller and returns an interval in its acknowledgements. A sender cannot see a lag of 15 ms
through acknowledgements that wait up to 150 ms for a disk, so it reports its own lag to the drone instead.

The runs are 14 s of `small-host.yaml` in the simulator, with full coverage. The middle column has the throttle alone. The last adds
the new link layer and admission.

| Jobs on time; slowest mayday | Before | Throttle | All three |
|---|---|---|---|
| 8 Mbit/s access, 20-fold messages, 119 jobs | 47; 4.0 s | 109; 1.1 s | 119; 0.8 s |
| 1.5 cores, 20-fold messages, 306 jobs | 163; 1.1 s | 281; 0.5 s | 285; 0.6 s |
| 1 core, five times both loads | 51; 1.4 s | 185; 1.0 s | 219; 1.0 s |
| 1 core, normal load, 306 jobs | 190; 0.2 s | 205; 0.2 s | 232; 0.2 s |

The first column had five times as many urgent messages, and gives their p99.

**The cost.** Ordinary messages wait much longer. In the last row their p99 rises from 0.5 to 9 s, and in the third from 1.6 to 31 s,
because the processor is held at a lag at which it batches less.

## The thresholds

The first thresholds, a lag of 15 ms and 5% of a radio, were chosen on floods alone. On real machines they throttled the command post's
staff in `surge.yaml`, and gained no job. These runs used 8 machines each and seed 9312; the sets of machines differ by about 20 jobs/s.

| Throttle | Jobs/s on time in the surge | Message p99 in it |
|---|---|---|
| Both signals | 587 | 15.6 s |
| Lag only | 617 | 5.5 s |
| Radio only | 574 | 16.2 s |
| Off | 612 | 0.32 s |

In the simulator, each threshold was then varied between a load that needs the throttle and one that does not.

| Lag threshold, ms | 15 | 25 | **35** | 50 |
|---|---|---|---|---|
| 1.5 cores, 20-fold messages: jobs on time of 279 | 258 | 251 | 239 | 182 |
| 1 core, five times both loads: jobs on time | 252 | 257 | 248 | 237 |
| 1 core, normal load: jobs on time; message p99, s | 229; 15.4 | 226; 11.2 | 223; 2.5 | 221; 0.4 |

| Share of the radio | 5% | 8% | **12%** | 20% | Off |
|---|---|---|---|---|---|
| 20-fold flood, two seeds: jobs on time of 240; worse urgent p99, s | 236; 0.7 | 236; 0.7 | 230; 0.7 | 177; 1.3 | 90; 5.5 |
| 17 drones around a busy command post, every job feasible: message p99, s | 12.6 | 2.9 | 0.13 | 0.13 | 0.13 |

## What failed

| Attempt | Result |
|---|---|
| The link's queueing delay as the channel's signal | It stayed at 11 ms while the shared radio dropped 40% |
| The round trip above its base | The base follows a standing queue within seconds. With the new link, uploads starve without any queue, because grants reserve what messages use |
| The interval alone | At 2 s the loss stayed at 40%: senders went round it by delivering unsubmitted messages themselves, and one uncongested drone's 0 released a whole window. Closing both took the first row from 56 to 109 |
| A saturated radio, of which submissions take 2% | A crowd's normal traffic reaches that. Message p99 went from 0.13 to 13.5 s with every job on time. From 4% on it is unaffected, and 7% still stops the flood |
| Raising the interval by half in each period | The slowest mayday of six seeds took 1.1 s, in the first second of the flood. Doubling gives 0.8 s, and 3% more jobs |
| A floor of 25 submissions a second | 7% more jobs, but it is below the normal 33, so a weak host never catches up: message p50 4 s against 0.24 |

## A guaranteed share replaces the controller

**Problem.** On one real core, `small-host.yaml` had a message p99 of 20 to 29 s where b029730 had 0.7 s. The controller doubled its interval until the
lag fell, but jobs fill whatever messages leave, so the lag never fell and messages sank to the floor of 45 a second. That floor was below the normal load of a drone with a busy
sender. Its rule for backlogs then held them there. Each of its 13 constants had been added for one scenario.

**Choice.** A virtual queue on each drone. A submission that meets congestion adds the time that it would take at the guaranteed rate, the queue drains
with the clock, and its length is the interval. With *n* slowed senders it settles at *n* divided by the rate, so nothing has to be searched for. It has 6 constants.

The runs are 12 to 14 s of `small-host.yaml` on one simulated core, seeds 11 and 12. Each cell is jobs on time; message p50 / p99 in seconds.

| Guaranteed submissions a second | Normal load | 3 times both loads | 5 times |
|---|---|---|---|
| The previous controller | 234; 0.22 / 13.2 | 262; 11.4 / 23.9 | 218; 14.0 / 30.1 |
| **50** | 227; 0.19 / 0.8 | 226; 4.5 / 14.4 | 184; 7.2 / 18.9 |
| 66 | 227; 0.19 / 0.8 | 211; 2.7 / 12.5 | 164; 5.3 / 17.8 |
| 80 | 227; 0.19 / 0.8 | 193; 1.5 / 10.9 | 157; 4.6 / 16.6 |
| 100 | 227; 0.19 / 0.8 | 184; 0.6 / 9.8 | 135; 3.2 / 18.4 |
| No throttle | 227; 0.19 / 0.8 | 164; 0.3 / 1.0 | 75; 0.4 / 1.5 |

The two classes trade directly. I first chose 80, which leaves jobs 85% of their 16.2 a second at 3 times the load. That was fitted to one host: overload trial 17, with five
drones on 0.62 cores, then kept only 79% of its best. It keeps 85% at 60 and 88% at 50, so the rate is 50, and a sustained threefold overload of the processor delays ordinary messages by seconds.

On one real core (30 s, seeds 21 to 23), message p99 fell from 16 to 20 s to 0.48 to 0.56 s. Jobs on time were 62 to 70% before and 64 to 73% after, in separate runs on a host whose speed varied.

| Also tried | Result |
|---|---|
| A cost of 0.3 or 0.4 times the lag, so that the share falls to 33 a second in a deep overload | 5% more jobs at 5 times the load, but one real run had a p99 of 3.6 s at normal load |
| The sender's debt as a leaky bucket of intervals | Simpler, but debt from a long interval outlasts it: p50 7.7 s instead of 4.5 at 3 times the load |
| Taking each interval as it comes, without the gradual fall | 43 jobs instead of 57 in the flood below, and urgent p99 2.1 s instead of 1.2 |

The slowest mayday on the simulated core took 0.9 s with or without a throttle. In a 20-fold flood on 8 Mbit/s access radios (seeds 11 to 13, 64 jobs):

| Share of the radio | Jobs on time | Message p50 / p99, s | Urgent p99, s: mean, worst |
|---|---|---|---|
| The previous controller | 55 | 5.2 / 15.8 | 0.91, 1.04 |
| 6% | 60 | 4.4 / 14.1 | 0.83, 1.15 |
| 10% | 50 | 2.7 / 11.9 | 1.01, 1.20 |
| No throttle (two seeds) | 15 | 1.7 / 8.5 | 3.9, 4.7 |

I first chose 5%: at 6%, overload trial 13 kept 84% of its best goodput, and at 5% it keeps 91%, with a message p99 of 26 s instead of 1.7 in that overload.

I did not build a pause after which a sender releases its whole window. It would batch better, but gives a heavy sender 80 messages for each one of a light sender.

### A share that falls with the message's age

| Share of a saturated radio | Result |
|---|---|
| 5% for every message | The staff of a busy command post was throttled for seconds, and no job was gained |
| 12% for every message | Jobs had too little in a flood |
| 12%, falling to 5% for a message that has waited 1 s at its sender | A 20-fold flood left 87% of the jobs on time |
| **10%, falling in the same way** | 96% of the jobs were on time in that flood, and the busy command post was still not throttled |

The age tells the two loads apart: a busy sender's messages are fresh, and those of a flood have waited. A backlog is late at either share.
The command of that flood was not recorded. [A later run](flow-control.md#further-measurements-at-59d20f02), which gives its command, has fewer jobs on time.

### Releasing the senders

In `surge.yaml` on real machines, two of three seeds throttled the command post's 50 senders, and their messages stayed late for a minute after the surge. The interval fell by an eighth
with each acknowledgement. At 2 s there is one acknowledgement in 2 s, so a short congestion cost 16 s of throttling.

| Message p99 in the surge; after it, s | Seed 15411 | 15412 | 15413 |
|---|---|---|---|
| An eighth for each acknowledgement (100 s runs) | 11.9; 8.3 | 0.3; 0.1 | 37.2; 28.3 |
| **Also half of the elapsed time** (70 s runs) | 10.2; 2.2 | 0.3; 0.1 | 11.8; 4.8 |
| The same, and the sender's own lag is ignored | 7.4; 2.0 | 0.4; 0.2 | 14.2; 6.4 |

I expected the lag of the one process that runs those 50 senders to be the trigger, and the last row shows that it is not. The delay follows the seed and not the machines. That points at the share of the command post's
radios, which I did not confirm. Urgent messages kept a p99 under 0.3 s. At 7d10bdd the message p99 in the surge was 0.3 s on three other seeds, so this is probably a regression.

## Transmitting during the sender's sync

A message waits for two disks, and a microSD card stalls 1% of the time. A throw-away patch that transmits at once moved p50 / p99 on
`variants/third.yaml` with the disk of `flash.yaml` from 62 / 228 to 43 / 146 ms. (Both had a longer commit interval than today's, which
gives 37 / 212.) It is the only way that I found to reach 170 ms, and I rejected it. A crash inside the sync leaves a message in custody
that the sender's disk never had:

1. The client repeats its POST with the same key, gets a new ID, and the message is delivered twice. To prevent that, IDs must be derived
   from keys, and every recipient must keep every key.
2. The orphan may arrive after messages of the next run. It cannot be fenced off by sequence number, because after a stale disk the same
   rule would drop acknowledged messages.
3. A write that the disk refuses is reported as not sent, yet delivered.

Transmitting early only without a key avoids the first, but the pages and the Go client always send keys, so only the benchmark would gain.
`TestRetryAfterACrashAtAnyStepDeliversOneMessage` guards the property.
