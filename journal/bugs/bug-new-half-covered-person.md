# A half-covered person is cleared

**Found by** the detector's evaluation, which a model wrote. The bug is open.

**How it shows.** The detector misses a quarter of the people of whom one half is covered. If nobody else is in view, the verdict is `nobody_found`.

**Cause.** Half of a person of 12 by 19 pixels is a warm spot, and streets have many. [Training with more occlusion](../joint-training.md) traded these people against others.

**Attempt.** The verdict could be `inconclusive` if the best box is a little below the threshold of 0.37. On the test split of HIT-UAV, the upper or lower half of one person
in each of 355 images was painted in the median of its surroundings.

| Least confidence for `inconclusive` | Half-covered people without such a box, of 355 | Empty images that stay `nobody_found`, of 224 |
|---|---|---|
| None | 93 | 147 |
| 0.33 | 83 | 115 |
| 0.30 | 75 | 95 |
| 0.25 | 70 | 59 |
| 0.19 | 46 | 11 |
| 0.10 | 12 | 0 |

Every row loses a larger share of the true clearances than of the misses, and the validation split agrees. Two of the four misses of the test have no box above 0.15, where next to no empty image is cleared.
The change was therefore not made. A fix needs a better network, and real images of covered people to train and test it.

**Test.** `person.TestKnownIssueHalfCoveredPersonIsMissed`.
