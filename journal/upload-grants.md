# Grants by the drone, and admission on a shared channel

**Problem.** A handheld listened for an idle channel before it uploaded, and left gaps for others ([shared air](shared-air.md)). Handhelds hear each other for 200 m, so that says nothing about the senders that matter. In an overload few jobs
finished, and the gaps defeat the link layer's bursts.

Unless stated, the runs are `swarmnet simulate scenarios/wifi-small.yaml --duration 15s --set drain_s=4 --job-rate 50 --message-rate 0 --set 'messages.maydays=[]'`, with uploads of 180 KB and no third radio.
The link layer and the access channels changed between the rows, so compare only the figures within one row.

| Step | Without | With |
|---|---|---|
| Two grants at a time for each drone, all on one access channel, 15 jobs/s | | 26% on time: 25 drones still start up to 50 uploads |
| A backoff at the drone that passes while its channel is idle: 24 hidden senders, 6 drones, 200 jobs in 20 s | The known issue: under 38 jobs | 91 jobs, of the 114 that fit |
| The same on `wifi-small` with one access channel, 15 jobs/s | 26% | 24%: no gain. Only more channels helped there |
| It also senses the mesh, with fewer queries; seeds 1, 2 and 3 | 97.6, 44.2, 99.3% | 97.9, 96.9, 98.9%. The median rose by 60 to 90 ms on seeds 1 and 3 |
| Throttle, first version; `europe`, ten times its capacity, 30 s | 2.3% (15 s) | 0.5%: no gain while stale copies filled the mesh |
| No grant while a copy has waited 0.5 s; the same run | 0.5%, and 409 refusals after an upload | 2.7%, and 150 |

With the smaller upload and the third radio, `wifi-small` with its messages then had 100% of 2,201 jobs on time, with a p99 of 576 to 670 ms (seeds 1 to 3).

The throttle's own gain, later, by the step that a late input adds to its logarithm. I chose 1.2. Each cell has the jobs on time, and those refused after their upload.

| Overload | No throttle | 0.7 | 1.5 |
|---|---|---|---|
| `wifi-small` on `europe`, 50 jobs/s and 30 messages/s, 30 s, seed 24 | 28.1%; 287. Message p50 6.1 s | 34.1%; 171. 2.2 s | 37.9%; 85. 0.7 s |
| `wifi-two-radio`, 400 jobs/s and 300 messages/s, 14 s, seed 23 | 37.2%; 273 | 38.8%; 222 | 39.3%; 156 |
| `wifi-europe`, 280 jobs/s for 12 of 28 s, 100 messages/s, seed 22 | 12.5%; 384 | 12.3%; 359 | 12.9%; 276 |

The last two have 450 and 300 handhelds in their large groups. The last finishes 24 to 38 jobs/s during the overload, but its mesh does not recover within 12 s afterwards: that channel collapses under 100 messages/s even at 15 jobs/s.

The first throttle fell quickly only on idle radios. After a fault on a busy channel it could then refuse jobs for a minute, so it now also falls while no job comes, and its logarithm ends at 4.5 instead of 6.

## Decisions

- **The start is the request.** It costs one round trip of about 10 ms, plus 8 ms for two surveys. A first burst without a grant would save that, but the drone's beacons are too rare to advertise room, and a refused job would use airtime.
- **A start waits before it is planned.** My first version planned at once and queued only the stream. A job that never got its turn had then already cost the mesh an offer and a lease.
- **Grants are cumulative counts of chunks.** A flag for "pause" would be undone by a reordered status.
- **Waits have the weight 1.5, not 4.4.** The old weight covered the wait for the radio, which has ended when the job is planned. It refused 77 of 714 jobs whose drones were mostly idle.
- **Details of the rules.** An upload yields by 8 times its airtime. Above 40% busy the backoff passes slower, by the cube of the idle share. A copy is late 400 ms plus three airtimes after its upload, and an upload after 500 ms plus 2.5 ms for each KB. The plan uses the rate of the last 4 s of uploads. A handheld asks about an overdue job every 0.5 s, and only the holder until that is silent.

## Wrong guesses

- That a limit for each drone would do. The prototype's "two uploads at once" assumes that cells on one channel are far apart.
- That the busy share bounds the load. `europe`'s mesh collapsed at 70 to 78% busy, with half of its frames collided, and `three_radio`'s mesh worked at 68%. Hence the throttle, which follows the time until an input is stored.
- That refusing new jobs ends a collapse. A closed stream cannot take back what the link layer and the driver have queued; such bytes waited up to 29 s. Hence the small backlog on slow links, and the rule about stale copies.
- That averaging the throttle symmetrically is harmless. The neighbors' values are seconds old, and held a common rise to a third of its speed.

Removed: `carrier.go` (140 lines), the pacing of streams, the channel codes in the drones' status, and direct second copies on a shared channel. No packet type was added; a status carries the grant.

## An interval instead of a backoff

The backoff above also followed the copies' channel. At 81 to 94% busy it [almost stopped](failed-wifi-trials.md#the-upload-backoff-almost-stops), even on an idle drone and for 1 KB. At ordinary loads it delayed every job, and
one slow upload throttled all neighbors. [Most late jobs](access-airtime.md#why-jobs-were-late) had waited for a grant.

A drone now leaves an interval after each grant, in proportion to the airtime of that job's copy. The first job after a pause does not wait, a small input costs little, and a drone with a near partner admits more.
The backoff follows only the access channel.

| `wifi.yaml`, seed 9402, 20 s | Jobs on time | Messages delivered |
|---|---|---|
| The whole load, without the interval | 79.3% | 31% |
| With it | 91.0% | 52% |
| 250 jobs and 4,167 messages a second, with 0.3 of the interval and half the step | 97.2% | 82% |
| With the whole interval and step | 98.5% | 92% |

So braking later gains nothing: the copies that it admits lower the rates of the whole channel.

One blocked link raised a drone's level as much as an overload, and its next jobs were refused for seconds. The applied level is now at most 1 above the neighbors' mean.
At 240 jobs and 4,000 messages a second (seed 9403, 30 s), 99.40% were then on time instead of 98.86%.

The old throttle had also widened the backoff. Without it, the test with 24 hidden senders and 6 drones on one channel finished 49 to 76 jobs (4 seeds), and at one commit 35. A window three times as wide gives 74 to 99 (6 seeds).
Widening it only after another cell's upload gave 73 to 87, and needs another state.

At first only late copies raised the level. In a surge as in `wifi-overload.yaml`, a third of the granted uploads then never ended. Counting a late upload once gave 37 jobs a second on time instead of 43, and 45% more messages.
In the 15 s after that surge, only 57% of the jobs were on time. The mesh stays collapsed under the backlog of messages, which it also does without the surge of jobs.
