# Link prediction

**Problem.** Placement multiplies a break probability by a cost, so the probability must be right, not only well ordered.
The first fused predictor (Kalman level, Brownian barrier, failure level from the lowest level seen) had never been scored.
`tools/prediction-study` showed it 20 to 61 points too pessimistic in its worst decile. On 0.5 s mesh links its Brier score of
0.0375 was twice that of predicting a constant. The current figures are in [docs/prediction.md](../docs/prediction.md).

## Which evidence

Each mode learns online and pools with its neighbors in the same way, so only the evidence differs.

| Mode | Mesh Brier score at 1 s, 10 s | Worst mesh decile | Path breaks in 10,152 jobs | Remark |
|---|---|---|---|---|
| None | 0.0304, 0.163 | 2.9 | 51 | Calibrated and useless. Placement still sees measured loss; without that, 173 breaks |
| Link age | 0.0291, 0.147 | 9.6 | 39 | After Gerharz et al., LCN 2002, which needs neither GPS nor signal levels. Age says little about the margin |
| Geometry | 0.0284, 0.110 | 8.6 | 9 | Good at 10 s, blind to a fade in progress |
| Signal trend | 0.0252, 0.132 | 23.1 | 3 | Good at 1 s, poor at 10 s: the slope of shadowing does not persist |
| Fused | 0.0242, 0.094 | 6.8 | 0 | Best at every horizon |

PARRoT's `Gamma_Pos` (cedrikschueler/PARRoT, `Brain.cc`) solves for the time at which the distance reaches a configured range.
That gives no probability and needs the range, so the geometry mode learns a break rate per distance bucket instead.

For a 0.4 s job, trend and geometry are nearly as good as the fused predictor, and their p99 is no worse. Fusion pays at the
horizons of routing and custody, 3 to 10 s.

## Steps of the fused predictor

Worst decile over the four horizons, on development seeds of the reference channel. Each row adds to the one above it.

| Change | Mesh | Access at drone | Access at handheld |
|---|---|---|---|
| First predictor (seed 1) | 49.8 | 61.4 | 56.7 |
| Mean reversion; survival conditioned on the link working; failure level set so that predicted and observed breaks agree; pooling | 2.9 | 51.7 | 6.1 |
| The beacon that link-up delivers again no longer counts as a beacon interval | 3.0 | 19.9 | 6.1 |
| No learning from links younger than 4 s | 7.0 | 19.4 | 4.0 |
| Learned level at which links come up, as the filter's prior | 6.0 | 19.4 | 3.3 |
| Learned loss at the edge; filter sensitivity as the exponent's regressor (seeds 1–3) | 4.7 | 12.5 | 4.8 |
| Configured beacon interval as a lower bound; undetected outages discounted; steps ×4 for all filter parameters | 6.2 | 23.5 | 26.4 |
| Noise from consecutive sample differences; steps ×3 for the rest | 6.3 | 6.2 | 9.2 |
| Edge loss weighted by the odds of fading; shorter early memory (seeds 1–4) | 6.3 | 5.7 | 8.2 |
| 4% of model error mixed into low probabilities (seeds 201–204) | 6.8 | 2.6 | 2.8 |

Rows four to nine do little for the reference mesh. They are for the other channels: from row six to row nine, the worst
decile under rapid fading went from 14.0 to 7.1 and under deep fading from 11.8 to 6.9.

Two constants were fitted on development seeds and not derived: the 4%, and the time for which an outage must last to be
detected. Neither is a parameter of the emulator. A merge gain of 0.35 in place of 0.1 changed the worst mesh decile from 2.7
to 2.4 (seeds 1–6), which is noise, and was not kept.

**CPU.** Alternating runs of one update with one prediction: 270, 211 and 268 ns before; 233, 220 and 235 ns now. Links more
than five standard deviations above the failure level skip the error functions, which pays for the learning.

## Placement

A calibrated predictor alone gave 4 times fewer breaks, not 10: a risk of 10% cost 60 ms, less than a short queue.

| Option (`third.yaml`, seeds 1 and 2, 10,026 jobs) | Breaks | p99 | At 200 jobs/s (4,972 jobs): breaks, p99 |
|---|---|---|---|
| No prediction | 56 | 609, 617 ms | 46, 762 ms |
| `breakPenalty` 600 ms | 15 | 599, 635 ms | 14, 756 ms |
| 6 s, and 0.998 for an upload without bids (chosen) | 1 | 605, 643 ms | 2, 763 ms |
| 600 ms plus a term that saturates at 200 ms | 3 | 596, 624 ms | 7, 767 ms |
| The same, always asking for bids | 9 | 603, 618 ms | |

On seeds 101 and 102 the choice gave only 8 breaks against 55, so those seeds were retired. Listing the breaks of seeds 3
and 4 showed five of nine within 5 s of the boot, and strong drones passed over for weak ones. Three changes, measured only
together, cut those nine to four: a break far above the failure level raises it at once; a round of offers waits longer when
its best bid is risky; and the drone, which hears a handheld once a second, averages its estimate with the handheld's. Four of
the six breaks left on seeds 3 to 5 had no good link to choose.

**Trade-off.** On `unequal-sites.yaml` (seeds 201–203) no prediction gives 63 breaks and a p99 of 633–645 ms, 600 ms gives 16
and 658–681 ms, and 6 s gives 4 and 668–715 ms. The slowest jobs spend about 100 ms more in the upload, probably because
everybody at a site prefers the same strong drone. 6 s is kept because it is no slower on the uniform scenarios.

## Wrong guesses

- I expected the channel model to be the hard part. The largest errors were in counting missed beacons.
- Learning noise, diffusion and reversion jointly from the innovations is bistable at one sample a second. With long steps the
  noise estimate fell from 4 to 0.08 dB² and stayed there, and noise was read as rapid fading. It now has its own estimator.
- A new link's first level is the truth plus noise, and the truth is nearly the same for all new links. The filter's
  correction then looks like mean reversion, and the learned diffusion was twice what it should be.
- A first break among strong links is probably a crash. Taking it for the failure level made every link look weak, so a first
  break without elevated loss now counts for little.
- Changed placements exposed two defects elsewhere. A small input could overtake its placement message, so that the direct
  copy never started (3 refusals in 1,983 jobs). And a reorder buffer full of late messages let a backlog only crawl.

## After a boot, and under blockages

Once idle links expired by missed beacons, the worst decile was 14.1 points off after a boot and 10.1 on the rough radio
(development seeds). On the rough radio the learned rate of sudden breaks was far too low, because most blockages end before
a link expires. Counting beacon gaps, with the exposure weighted by the share of outages long enough to see, gave 5.3.
A drone hears a handheld once a second and sees few of them, so handhelds send their rate.

Worst decile from 2 to 22 s after the boot, 8 seeds. Each row adds to the last one kept.

| Change | Mesh | Access |
|---|---|---|
| Stronger priors for diffusion, drift, exponent and edge loss | 5.7 | 14.7 |
| Uncertain failure level as extra variance (not kept; the Brier score rose) | 10.0 | 13.0 |
| Log-odds shrink toward a constant (12 seeds, not kept; it inflates short horizons) | 10.0 | 17.8 |
| Shrink toward the odds of an 8 s link; assume edge loss while uncertain | 4.4 | 7.8 |
| Merge gain 0.35 instead of 0.1 | 5.4 | 6.8 |
| Uncertainty also from the evidence for diffusion | 5.5 | 5.6 |
| The failure level in every second beacon | 3.1 | 6.3 |

The chosen shrinkage (0.35), merge gain (0.3), 8 s and mean outage (1.5 s) are fitted on these radios, not derived. I expected the
failure level's weight to measure the uncertainty. Mesh links have less of it and were the better calibrated; the weight for
diffusion tells the two apart.

The calibration depends on how the link layer reports breaks, and each change there moved it.

- On fresh seeds the mesh was then 10 points too pessimistic. Ignoring young links or the boost for high breaks gained 0 to 2
  points; weighting survived intervals by 1.2 gained 2 to 5. With 1.25 everywhere, seeds 301 on gave 5.5 (reference), 7.4 (rough)
  and 4.5 (boot), and 12.3 and 10.3 under deep fading and 4 dB of noise.
- Idle handhelds then began to send a beacon only every 3 s. Drones missed most outages, set the failure level too low, and
  passed it to the handhelds: 28 points too optimistic. Learning nothing from such links gave 45 points the other way, and 18 with
  the handhelds teaching the drones. A weight of 0.45 for their survived intervals gave 11, and 0.65 (chosen) gave 4.
  That held on the tuning seeds only (23 points on others), so handhelds keep their 1 s; the weight remains for narrow radios.

That 4 was the 3 s horizon on two seeds. On fresh seeds, access links are still 23 points off at 0.5 s, and 15 after a boot. It is open.

A fitted weight for each beacon interval is a weak design. Learning from beacon gaps alone, and not from reported breaks, would
make the predictor independent of the link layer's timeouts; it was not tried.

## Two tests that failed on other seeds, and the rough radio

**The reversion rate.** The test allows 30%. Over many seeds of its calm channel:

| Change, each added to the last | Bias | Standard deviation |
|---|---|---|
| Steps three times as long, always | 7.9% | 14.2% |
| Their factor falls from 3 to 1 as the memory grows | 5.1% | 10.1% |
| The memory is half of the time since the start, not a third | 4.5% | 8.8% |

Noise-free samples without any forgetting would give 5.8%. A memory of three or four minutes and a weaker prior gained nothing. The second row still failed one of 40
fresh seeds. The third passes 80, and its worst of 300 is 36%, so a rare seed still fails.

**The outage rate** was 12% too high. Two points were the predictor's: it did not count the time of beacons that were merely lost. The rest was the test's
([test-changes.md](test-changes.md)).

**The rough radio** was 6 points too pessimistic on mesh links. Every break of a link near the edge was blamed on fading, so blockages raised the failure level.
Worst decile, on four seeds except in the last row:

| Attribution of such a break | Rough: mesh | Rough: access | Reference: mesh |
|---|---|---|---|
| All to fading | 6.3 | 4.1 | 3.9 |
| By the rates of fading and of sudden breaks | 3.9 | 6.5 | 5.7 |
| The same, and a gain of 1.65 for survived short intervals, not 1.45 | 3.8 | 6.3 | 5.3 |
| The same, counting only outages that outlast three updates (chosen; eight other seeds) | 4.7 | 4.0 | 4.4 |

Access links have few updates, so most blockages end before they are reported, and the second row gave those too large a share.

## Figures at ac29d00

Brier scores by mode, and the worst decile by channel.

| Mode | Evidence | Brier score, mesh: 0.5 s | 1 s | 3 s | 10 s | Access, at the handheld: 0.5 s | 1 s | 3 s | 10 s |
|---|---|---|---|---|---|---|---|---|---|
| `none` | The mean break rate | 0.0185 | 0.0304 | 0.0736 | 0.163 | 0.0222 | 0.0330 | 0.0715 | 0.154 |
| `age` | Link age | 0.0176 | 0.0291 | 0.0693 | 0.147 | 0.0212 | 0.0316 | 0.0670 | 0.137 |
| `geometry` | Distance along the flight plans | 0.0173 | 0.0284 | 0.0641 | 0.110 | 0.0207 | 0.0304 | 0.0609 | 0.100 |
| `trend` | Signal level and its slope | 0.0154 | 0.0252 | 0.0595 | 0.132 | 0.0181 | 0.0271 | 0.0584 | 0.126 |
| `fused` (default) | Signal level and flight plans | **0.0150** | **0.0242** | **0.0533** | **0.094** | **0.0175** | **0.0258** | **0.0514** | **0.087** |

| Case | Mesh: 0.5 s | 1 s | 3 s | 10 s | Access: 0.5 s | 1 s | 3 s | 10 s |
|---|---|---|---|---|---|---|---|---|
| Reference: `patrol` | 3.2 | 4.7 | **6.8** | 3.3 | 2.5 | 2.1 | 2.8 | 2.6 |
| The same, mesh only, 24 seeds | 3.4 | 2.2 | 5.0 | 1.3 | | | | |
| `survey` | 1.9 | 1.9 | 1.6 | 1.9 | 2.2 | 2.6 | 4.7 | 2.7 |
| `orbit` | 0.5 | 2.2 | 1.3 | 2.1 | 2.7 | 2.2 | 3.5 | 2.4 |
| `waypoint` | 2.5 | 2.6 | 2.2 | 2.7 | 1.2 | 2.5 | 2.1 | 3.9 |
| Every drone leaves its plan | 0.9 | 2.4 | **7.0** | 2.7 | 2.2 | 2.1 | 4.3 | 2.9 |
| Real flights | 0.8 | 3.6 | 4.4 | 3.1 | 2.9 | 2.6 | 3.2 | 2.8 |
| Deep fading: 5 dB, 20 s, exponent 3 | 2.3 | 1.9 | 3.2 | 4.4 | **6.2** | **5.7** | 3.9 | 3.7 |
| Rapid fading: 3 dB, 3 s | 3.5 | 3.6 | 2.9 | 3.2 | 4.0 | 2.9 | 2.8 | **5.6** |
| Noisy radio: 4 dB of noise, 8% loss | 0.9 | 2.7 | **8.4** | 3.9 | 3.3 | 3.4 | **6.9** | 3.7 |
| Calm: 1 dB, 60 s, exponent 2 | 0.2 | 3.2 | **12.2** | **13.3** | **8.5** | **6.4** | **7.6** | **6.3** |
| `patrol`, 2 to 22 s after the boot, 12 seeds | 4.1 | **5.1** | **13.6** | **11.3** | **18.7** | **17.3** | **21.2** | **15.3** |

The fading rows set `shadowing_sigma_db`, `correlation_time_s` and `path_loss_exponent` of both radios.

### Effect on jobs

```sh
swarmnet simulate scenarios/variants/third.yaml --seed 201 --duration 50s --message-rate 100 --set tuning.route.predict.mode=geometry
```

A mid-job path break is a placement whose access or mesh link broke before the job finished. Airtime is all bytes sent, per
job; two copies of the image are 800 KB of it. The table covers seeds 201 and 202, 10,152 jobs.

| Mode | Path breaks | Job p50 | Job p99 | Retransmissions per job | Airtime per job |
|---|---|---|---|---|---|
| `none`, with `tuning.job.placement=load` (ignores measured loss too) | 173 | 431 ms | 646 ms | 69 | 1,013 KB |
| `none` | 51 | 424 ms | 626 ms | 32 | 946 KB |
| `age` | 39 | 433 ms | 634 ms | 37 | 953 KB |
| `geometry` | 9 | 414 ms | 611 ms | 23 | 928 KB |
| `trend` | 3 | 413 ms | 616 ms | 24 | 930 KB |
| `fused` | 0 | 413 ms | 618 ms | 25 | 931 KB |

The `none` figures are from a build with a `breakPenalty` of 600 ms, which suits that mode better. With the default it waits
longer for bids, and its p99 is about 20 ms higher.

| Scenario | Seeds | Jobs | Path breaks, `none` | `fused` | Job p99 per seed, `none` | `fused` |
|---|---|---|---|---|---|---|
| `third.yaml` | 4 | 20,339 | 93 | 2 | 623–628 ms | 609–624 ms |
| `third.yaml --job-rate 200`, 25 s | 2 | 10,152 | 106 | 12 | 809–887 ms | 794–887 ms |
| `unequal-sites.yaml`, 25 s | 3 | 7,679 | 63 | 4 | 633–645 ms | 668–715 ms |
| Real flights | 2 | 10,152 | 41 | 3 | 620–627 ms | 607 ms |

In every run at least 99.8% of the jobs finished on time; on the real flights all did. At crowded sites prediction costs
about 50 ms of p99, which is spent in the upload.
