# Placement and admission

**Problem.** A job needs 176 ms of upload and 200 ms of compute. Everything above 380 ms is queueing, a broken link or
protocol round trips. Under overload the excess must be refused before it uses airtime.

**Design.** Each drone that the handheld hears plans the pairs (itself, a neighbor), with either one as holder. A
handheld thus chooses among about 20 holders while the input crosses only one mesh link. Two-hop offload was not built:
one hop already carried the hotspot's whole ingest, and each further hop costs 176 ms of airtime on two more radios.

## Each option alone

Simulator, `scenarios/variants/third.yaml` (50 drones), 30 s, seed 5, one run each; 100 and 200 jobs/s correspond to
300 and 600 on the full fleet. A p99 rests on 30 or 60 jobs, so differences under about 20 ms are noise.

| Variant | 100/s: p50, p99 ms | breaks | 200/s: p50, p99 ms | breaks |
|---|---|---|---|---|
| Default | 416, 610 | 1 | 481, 799 | 12 |
| Always ask for bids | 423, 613 | 4 | 479, 780 | 7 |
| One offer instead of six | 422, 633 | 1 | 512, 839 | 6 |
| No hand-over to the standby | 416, 663 | 1 | 485, 1,025 | 8 |
| Hedging on the standby | 416, 604 | 2 | 481, 799 | 14 |
| Load only, link quality ignored | 418, 632 | 30 | 506, 866 | 91 |
| Nearest drone runs the job | 430, 1,252 | 0 | 927, 92.8% on time | 4 |

"Breaks" are mid-job path breaks. On `unequal-sites.yaml` (three crowds): default p99 742 ms with 6 breaks; load only
1,137 ms with 51; nearest drone 70% on time.

- **Hand-over is the largest single gain** (p99 −53 and −226 ms). Beacons are 100 ms stale, so two drones often choose
  the same idle holder. Both custodians receive the input anyway, so the choice between them can wait until the upload
  ends. It costs one number in the lease answer.
- **Skipping the bids** when a strong drone advertises that it is idle saves 7 ms of p50 at peak and nothing at 200/s.
- **Hedging** (the commit "Try hedged execution on the standby", removed by the next) gains nothing without faults. With
  a cut-off holder every second it lowers the affected jobs' p50 from 609 to 470 ms and the overall p99 from 828 to
  759 ms. It also starts 86% of all jobs twice, without a lease, which costs battery. Rejected.

## Overload

`hotspot-overload.yaml`, simulator, 20 s, seed 2; the building offers 143 jobs/s.

| Version | Building's on-time jobs/s | Refused before upload | Refused after a wasted upload |
|---|---|---|---|
| Upload time from nominal rates | 64 | 500 | 1,123 |
| Estimate scaled by the drone's own recent error | 86 | 1,049 | 104 |

The first version assumed that a saturated radio delivers 85% of its rate to the uploads in order. Weak links and the
minimum rate that every flow gets made the last job in the queue miss its time, after it had used most of its airtime.
Each drone now tracks a high expectile of (actual ÷ planned) upload time and divides its budget by it. The second row
also includes a slightly larger budget when the upload starts than in the bid, which cut withdrawn bids from 1,488 to 316.

On `overload-steps.yaml` the building's goodput is 65 jobs/s at 3 times its normal load and 74 at 10 times. Refusals end
within one second of the overload, and the p50 is back at 490 ms within three.

**The remaining wasted uploads.** With 400 handhelds that offer 147 jobs/s to 50 drones (simulator, 40 s, seed 7), 116 of 2,118 refusals
came after an admission, 70 of them in the first 3 s, before the drones had any error to learn from. In most of those after 7 s the mesh copy was planned for 390 to 500 ms
and was incomplete after 1,500 ms, on a working link between two radios with 2 MB queued. The plan counts the bytes queued at both ends, but not that
those flows wait for third drones in turn. The correction had already cut the budget to less than half, so I left it.

**Fairness.** A drone cannot tell a building's rescuer from a passer-by by rate: both submit under one job a second.
It can by position, so a requester near the origins of the queued jobs gets a smaller time budget, and the queue never
grows to the length at which others would be refused. On `heavy-sender.yaml` that alone left the neighbors of eight
saturating cameras at 98.7% on time. A further reduction for a requester with other jobs in progress gave 100%.

## Wrong guesses

- I expected weak links to need avoiding mainly for the tail. At peak, ignoring link quality costs only 22 ms of p99,
  although it breaks 30 times as many paths: a break costs a reroute of about 100 ms, not a new upload. Prediction pays
  in crowds (p99 742 against 1,137 ms), where a weak link wastes shared airtime.
- Small jobs were 50 ms slower than they should be, which only `mixed-sizes.yaml` showed (874 leases from the requester
  in 3,157 jobs). The first lease renewal has a higher priority than the custody offer and overtook it, so the standby
  did not know the job yet. A 400 KB upload hides that; a 70 KB one does not. The first renewal now follows a tick
  later and is repeated after 12 ms (1 such lease in 3,157).
- Refusing at 1.8 s left too little slack: on a real handheld host that was restarting, the refusal's sync took 247 ms
  and broke the 2 s promise five times. The limit is 1.6 s.
