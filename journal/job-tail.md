# The rest of the job tail

**Problem.** The floor of `peak.yaml` is 214 / 350 ms (p50 / p99), and the simulator gave 263 / 464. I expected the slowest jobs to wait
for their own handheld's radio, and real processes to add much. Neither held. That wait explained 77 of the 190 ms by which jobs near
p99 exceed the median, and the stages of real processes were within 4 ms of the simulator's at the median. Traces of single jobs showed the rest:

- Half a scan uses 58% of a processor while its input arrives, but the next job was not opened behind it. That job's split was then
  decided up to 200 ms late, and its standby idled meanwhile.
- The planner valued a split so little that it chose idle holders behind mesh links with 10 to 25% loss.
- A lost start, part or result cost 30 ms on an otherwise idle link.
- Half of the jobs spent 10 to 30 ms on bids that found no better pair.

## Each change

Simulator, `variants/third.yaml` (50 drones) with 100 messages/s, seeds 21 to 24 pooled: about 6,000 jobs a cell. 100 and 200 jobs/s
correspond to 300 and 600 on the full fleet. Equivalent variants differ by 1 ms in the mean and by about 10 ms at p99 (20 at 200 jobs/s).

| Change | 100/s: mean, p50, p99 | 200/s: mean, p50, p99 |
|---|---|---|
| None | 277, 263, 464 | 395, 376, 725 |
| Alone: open an arriving job behind a running one | 274, 261, 452 | 379, 359, 714 |
| Alone: predict that it uses the gaps from its first rows on | 277, 262, 463 | 394, 372, 735 |
| Alone: measure a queued upload's rate from its planned start | 277, 263, 454 | 396, 377, 727 |
| Those three | 271, 259, 447 | 376, 356, 695 |
| And: transmit a job's short datagrams twice | 269, 256, 442 | 372, 350, 681 |
| And: count 90% of a split's gain, charge for mesh loss and for a remote holder | 268, 255, 432 | 366, 344, 688 |
| **And: no bids under light load; split up to 85% utilization** | **265, 252, 421** | **364, 345, 689** |
| The last without hand-overs, which therefore stay | 265, 252, 434 | 369, 347, 755 |

The two predictions gain nothing alone, because they describe a scheduler that fills the gaps. The [earlier finding](scan-during-upload.md)
that splitting costs time at 80% utilization had the same cause: with the gaps filled, no limit at all gave 361, 344, 664. At 240 jobs/s
(three seeds) p50 / p99 fell from 597 / 1,077 to 533 / 968 with the limit of 85%, and to 543 / 981 with none.

On two seeds each, `single-radio.yaml` at a third of its size moved from 434 / 948 to 427 / 897, raw frames from 202 / 370 to 184 / 343, and
links with 25 to 40 ms of delay from 551 / 914 to 509 / 794. In a crowd the median fell by 12 to 27 ms, but its p99 rose from 558 and 619 to 653
and 646. A looser rule for skipping bids gave 733 and 854, mostly in the crowd's first seconds, when the averages still call the drones lightly loaded.

Skipping bids also hurt where uploads are slow. On five drones with undisclosed 6 Mbit/s access radios (12 seeds), 91.0% of the jobs were on time,
against 96.1% with bids for all. Asking for bids above 350 ms of predicted airtime gave 92.9%, and above 250 ms, which I chose, 94.1%.

## A crash

A takeover came 205 ms after the last renewal, and only then did the standby begin its 200 ms. A shorter lease would cause false takeovers.
Instead the standby executes both parts as soon as its holder answers no probe. A part is valid under any token, and only a holder merges, so
fencing is unchanged. With two holders killed every second, the median of the affected jobs fell from 570 and 566 ms to 481 and 443. The
slowest, which meet a second crash, did not improve: 849 and 843 against 1,126 and 824.

## Tried without gain

| Idea | Result |
|---|---|
| Restart a waiting whole scan as a split when the standby becomes free | 252 / 424 against 252 / 421 |
| Split even if it is predicted to be 30 ms slower | 256 / 445 against 255 / 432 |
| Rank the ingress drones by advertised work, mesh backlog and loss | 255 / 457 against 252 / 421 |
| Pieces of 7 ms instead of 25 | 251 / 420 |
| 30% of the penalty for a broken link | 252 / 428 |
| Take no part from a standby that still lacks its input | A tenth as many parts executed twice on single radios, but 432 / 907 against 427 / 897 |
| Claim a job for any gain over 25 ms | Five times the hand-overs with raw frames, at the same times |

## Two faults that the changes exposed

`TestJobsSucceedWhileTheLinkDelayRises` passed only by its seed: two of its cases failed 18 times on 20 seeds. After a step in delay, each link
of a handheld took the delay for the others' queue, and all fell to 50 KB/s. A delay that outlasts a pause unchanged now becomes the baseline, and all 20 pass.
A frequent requester could also join a short queue and fill it, which refused a light neighbor on 2 of 12 seeds. The reserve now grows twice as fast as the queue.

## Real processes

9765ec6 on a 32-core AMD EPYC virtual machine, on its disk, seeds 5101 to 5103, with 4 s of drain. At least 99.96% of the jobs were on time in each run.

| Scenario, seconds | Target | The three seeds, ms |
|---|---|---|
| `peak`, 15, **b029730**, alternately | | 293 / 1,234; 272 / 466; 273 / 486 |
| `peak`, 45 | 260 / 450 | 262 / 443; 255 / 426; 259 / 445 |
| `raw`, 20 | 200 / 320 | 197 / 347; 188 / 340; 196 / 353 |
| `flash`, 25 | 270 / 520 | 268 / 570; 263 / 533; 267 / 556 |
| `crash`, 34: the slowest of 3 or 4 affected jobs | 800 | 526; 562; 525 |
| `capacity`, 20: p99 | 750 | 668; 622; 710 |
| `hotspot`, 20: the building's p99 | 700 | 683; 684; 592 |

The first run of b029730 was also the machine's first, with no warm-up. Four of the 18 new runs listed violations of P3, whose details I did not keep.
The drain was 4 s instead of 60, so a late message would count as one. On `peak` with seed 5102 the simulator too delivers the last messages,
to two members of one team, 6 s after the load. It shows no late message for `raw` with seed 5101, and I did not check the other two runs.

**What remains.** The slowest raw frames wait for processors that several drones chose from the same 100 ms old beacon. On `flash.yaml` the
slowest percent spend about 230 ms between the scan and the result, mostly for a drone's stalled disk, and 80 ms in the handheld's commit. A third
copy takes 180 ms itself, so I estimate that it would give a p99 near 480. It was not built, because on a shared disk all drones would make one at once.
A large input whose second copy waits behind another on the same link has no measured rate, so its forecast is many seconds. With inputs of 1.5 and
4 MB, 10 of 1,512 feasible jobs were refused.
