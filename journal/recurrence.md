# Ranking findings by their recurrence

**Problem.** A third of the empty images give a detection, so a post reviews many doubtful findings. A prototype had found that 55% of the true boxes recur in a neighboring frame, and 24% of the false ones.

## Does recurrence add to the probability?

Confident boxes recur more often anyway, so those two figures may only repeat what the probability says. I scanned all of HIT-UAV, and aligned each validation and test image with the previous and the next frame of its sequence
(ORB features and a homography). A box recurs if a neighbor has one within 30 px. 2,131 of the 4,254 boxes were in view of an aligned neighbor. Most neighbors are training images, where the detector is better than in the field.

| Probability of the box | Share of people among those that do not recur: validation, test | Among those that recur |
|---|---|---|
| Below 0.6 | 0.21, 0.24 | 0.45, 0.58 |
| 0.6 to 0.8 | 0.38 (8 boxes), 0.70 | 0.76, 0.79 |
| 0.8 to 0.9 | 0.67 (6 boxes), 0.85 | 0.86, 0.85 |
| 0.9 or more | 0.98, 0.98 | 0.97, 0.99 |

It adds something only for doubtful boxes. Over all boxes, the average precision changes by less than 0.001. Here 86% of the true boxes recur and 59% of the false ones: far more than in the prototype, whose rule I did not have.

| Factor on the odds of a recurring box below 0.8 | Reviews that find 90% of those people: validation (113 boxes), test (301) | Area under the ROC curve |
|---|---|---|
| 1 | 97, 249 | 0.703, 0.713 |
| **1.5** | 87, 237 | 0.734, 0.734 |
| 2.3, the prototype's ratio | 83, 230 | 0.734, 0.740 |

2.3 finds the last people slightly sooner, but lowers the average precision on the validation split from 0.68 to 0.66, where 1.5 raises it to 0.70. The gain is **5 to 10% fewer reviews**.

## Options

| Option | Verdict |
|---|---|
| Raise the probability | Built first. Two tests promise that the frames of one pass raise nothing, [because a warm rock recurs too](finding-triage.md#combining-sightings). Rejected |
| Lower the rank of a box that does not recur | The stronger signal, by the first table. But a post does not know which frames covered that ground, and a person who is seen through one gap in the trees would go last |
| **A separate rank, below every likely finding** | Chosen. Alarms, filters and exported probabilities do not change |

The post matches people by their ground positions, which are coarser than a homography. The gain with those is unmeasured, because no labelled flight with poses was available.
