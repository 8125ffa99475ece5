# Long copies, and where the interference comes from

**Problem.** The [two wide channels](two-channels.md) carry about 210 Mbit/s, and the whole load of `wifi.yaml` needs about 235. Airtime does not show who uses them up, because a frame of 20 MHz is four times as loud as one of 80 MHz.

**Decision.** Partners are nearer, and beside a third radio a long copy between two drones of one access channel takes that channel. Nothing that I tried on rate control, power, windows or the detection of blockages gained.

## The census

A scratch build counted each unicast between drones by its link's length, its rate and its position in the retry chain. *Interference* is the mean number of frames on the air, each weighted by 80 MHz divided by its width.
The run is `wifi.yaml` at its whole load, seed 9801, 14 s, at commit 59d20f02.

| Link, m | Third radio: Mbit/s | Interference | Mbit/s for each unit | Mesh radio: Mbit/s | Interference | Mbit/s for each unit |
|---|---|---|---|---|---|---|
| Under 400 | 53 | 0.47 | 112 | | | |
| 400 to 800 | 77 | 1.64 | 47 | 5 | 0.11 | 48 |
| 800 to 1,000 | 34 | 1.28 | 26 | 14 | 0.35 | 41 |
| 1,000 to 1,200 | 10 | 0.65 | 15 | 19 | 0.57 | 33 |
| Longer | 3 | 0.38 | 8 | 14 | 0.73 | 20 |

Links over 800 m carry 26% of the third channel's bytes and cause 52% of its interference. In a run of 20 s, 32% of the jobs had a partner that far away, although only 20% had no nearer drone.
The difference was drones on the same access channel, for which the planner predicted 85 to 91% of overheard chunks. The mean of all overheard uploads was 61%.

Frames of 20 and 40 MHz caused 26% of the interference in that run, and 40% in the second half of a run of 40 s, for 10% of the bytes. **Runs under 20 s therefore overstate the capacity.**

| Narrow frames, seconds 20 to 40 | Third | Mesh | Cause |
|---|---|---|---|
| 40 MHz, mostly MCS 2 | 0.91 | 0.34 | Rate control samples it from MCS 0 at 80 MHz, and then keeps it |
| 20 MHz at the first attempt | 0.76 | 0.12 | Every wide rate has failed a few times, or a new peer's first two samples have |
| 20 MHz as a retry | 0.32 | 0.33 | It is the most reliable rate, which the fifth and later attempts use |
| All frames of 80 MHz | 3.09 | 1.18 | |

## What gained

These are single runs of the whole load for 20 s, seed 9801. Flow control holds the messages back, so their rate measures what the jobs leave.

| Change | Jobs on time | Messages sent a second | Third channel busy |
|---|---|---|---|
| None | 96.5% | 3,280 | 49% |
| Twice the cost of distance and as much again by its fourth power; 80% of the predicted overheard share | 97.2% | 3,670 | 50% |
| Alone: links of 650 to 1,300 m on one access channel take it, for all their traffic | 96.6% | 3,670 | 45% |
| **The second row, and bulk alone takes the access channel, from 750 m** | **97.9%** | **3,970** | 45% |

The access path costs the uploads 6% more airtime. At 245 jobs and 4,083 messages a second, both changes took the messages' p50 from 843 to 649 ms, and their p99 from over 5 s to 4.1 s.
On `wifi-two-radio` at 110 jobs a second and on `wifi-europe`, the nearer partners changed nothing beyond the noise.

A fixed 80% made an idle swarm forward chunks that a partner would have heard, so the share now falls with the access channel's busy share. It is 79% at the usual 30%.

## What did not

In the product, against the last row above unless the text says otherwise:

| Idea | Result |
|---|---|
| Handhelds avoid isolated drones twice as strongly | 15% more messages than with a similar choice of partners alone, but 95.8% of the jobs instead of 97.0% |
| More links on the relieved third radio: by 1.5 dB; bulk by 3 dB; by a steeper slope | 94.7, 96.3 and 96.5% of the jobs, and no more messages. Its weak links fall to 20 MHz |
| A link with data in flight is probed after 0.5 s of silence, before its acknowledgement is due | Message p99 of 3.3 instead of 4.4 s on one seed, and 3.5 instead of 2.9 s on another. 20% more probes |
| Flow control tolerates 140 ms more queueing | 4.4 against 4.7 s on one seed, and 3.1 against 2.9 s on another |
| On `two_radio` at 110 jobs a second: MCS 0, and the windows of `three_radio` | 3.0 and 3.2 s against 2.7 |

In `routing-study -mesh 13000 -copies 400 -duration 30s`, seed 41, whose p99 is 12.8 s unchanged. A scratch copy of the model applied each rule to each frame, which is more than a node can do.
That load is past the limit, so the p99 shows how soon the overload begins. 15% less of either load gives 2.7 and 3.7 s.

| Rule | p99, s |
|---|---|
| For comparison: no narrow rates; no blockages | 2.5; 1.8 |
| Small frames use MCS 0, which keeps its estimate fresh | 19.5 |
| No MCS 2; on links over 750 m only MCS 0 and 1; on links under 650 m no MCS 0 | 19.5; 15.1; 16.3 |
| The mask omits MCS 2 for a quarter of the time; and MCS 0 for another quarter | 12.9; 17.4 |
| No MCS 0 after a peer's tenth frame | 18.6 |
| Rate control restarts every 8 s | 20.4 |
| A link at a narrow rate samples with every frame, the limit of training it with tiny frames: on the third radio; on both | 19.0; 10.2 |
| Less power on the third radio below 600 m, by the square of the length | 19.3 |
| No RTS; RTS from 600 bytes on the third radio and 1,500 on the mesh radio | 20.7; 15.4 |

At 12,500 datagrams a second, against 7.6 s: every narrower window gave 16 to 21 s, with or without RTS. Wider ones for batches gave 7.0 to 10 s, and for urgent frames 8.9 to 17 s. Probes 6 dB quieter gave 7.4 s,
a second queue for half of the links 7.0 to 11 s, and any shift of the split between the radios 10 to 19 s. Dropping the frames of a blocked link after one attempt gave 3.6 s, and keeping them out of the rate statistics 10.7 s.

Headers are no lever. A relayed delivery has 337 bytes and a route header of 14, and its receipt 22 and 14. Halving those headers would save an estimated 1% of the two channels.

**Wrong guesses.** That a rate mask could keep a link wide: the slowest rate of any mask has 20 MHz, and each MCS that is taken away makes that rate both faster and more tempting. That a fresh start would help: under load, a
new peer's first samples often fail, and leave it at 20 MHz. That blockages cost capacity through the rate statistics: they cost it through the queue that they occupy, and through their detours.
I did not divide the third channel into narrower ones, because the radar check of the other three expires 2 s after a radio leaves them.

## What stands in the way

- **Narrow frames.** Without them in the model, commit 59d20f02 sent 4,680 messages a second beside the whole job load instead of 3,600 (14 s), and `wifi-two-radio` 2,460 of its 2,500 instead of 1,700. A driver or firmware that keeps the channel's width would give that.
- **Bridges starve first.** At 230 jobs and 3,833 messages a second (seed 9804), under 0.3% of the messages of the first 24 s took over 3 s. Then the paths converged on a few links of 1.2 to 1.6 km in the middle.
  The worst carried 85 KB/s in 9 frames a second and 1.6% of the airtime, and its packets waited 2.4 s in the radio. Flow control then slowed every drone whose messages crossed it.
  Untried: a narrower window for only such a link, and a link cost that spreads the paths over parallel bridges. Both failed earlier when they applied to all links.
- **Two blockages on one path.** A link notices one after about 1.2 s, and by estimate a third of the long paths meet one. The p99 is thus 2.2 s or more even far below the capacity. A driver's report of a failed frame would take a tenth of that time, and the model gave none. [It now does](failure-reports.md), and [the untried ideas](starved-drones.md) have been tried.
