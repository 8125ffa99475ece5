# Training both networks together

**Problem.** With the [verifier](verifier.md), 23% of the empty test images still sent a report, against a target of 10%. The result is 19%, at the same work per frame.

## What ran

The plan was a GPU run with a teacher and a verifier of twice the width. No GPU could be had, so **the gain from more capacity is still unknown**.
Everything ran on six shared cores, at 120 to 190 crops of 192 px a second. `train.py` now trains both networks on the same crops, so the verifier's
proposals cost no second forward pass, and `train_verifier.py` is gone. Each run changed several things, whose separate gains are unknown.

| Run | Crops | Changes |
|---|---|---|
| A, stopped early | 180,000 | Synthetic logos; 45% rotated (was 30%), 45% widely scaled (25%), more occlusion. The verifier sees the batch's five highest peaks per crop, once each |
| B, stopped at 80% | 430,000 | From A's first network and the old verifier, with its replay buffer again. A revisited false alarm keeps its scale, angle and polarity. Lower contrasts; 40% rotated; 42 people whom the training split labels as cars are corrected |
| C, annealed | 180,000 | From 0.6 B + 0.4 of the old weights. 28% rotated, 30% widely scaled, crowds drawn more often. This is the committed recipe |

## Options

Each row has a recall of 0.87 on the validation split. The share of empty images has a standard error of 4 points, and the recall of 300 half-covered people one of 0.03.
The rows verify from logits of -12 to -20 sixteenths, because averaged weights give lower logits.

| First network | Verifier | AP50 above 0.08 | False alarms per image | Empty images with a detection | Half covered |
|---|---|---|---|---|---|
| Old | Old | 0.883 | 0.66 | 29% | 0.61 |
| Old, averaged with the mirrored frame (twice the work; verified from -26) | Old | 0.886 | 0.63 | 27% | |
| Old, mean logit of a box's best three cells (from -26) | Old | 0.880 | 0.80 | 39% | |
| Old | C | 0.882 | 0.66 | 30% | |
| A | A | 0.873 | 0.87 | 38% | 0.70 |
| B | B | 0.870 | 0.91 | 32% | 0.79 |
| C | C | 0.876 | 0.77 | 32% | 0.73 |
| C | Mean rating of old and C | 0.876 | 0.79 | 32% | |
| Weights of 0.5 C + 0.5 old | C | 0.876 | 0.79 | 31% | 0.69 |
| Weights of 0.15 A + 0.15 B + 0.3 C + 0.4 old | C | 0.881 | 0.68 | 27% | 0.68 |
| **Shipped:** weights of 0.3 C + 0.7 old | C | 0.881 | 0.63 | 25% | 0.65 |

The average covers every tensor of the checkpoints, including the normalization's statistics. Verification now starts at a logit of -16 instead of -12, which keeps seven boxes
a frame. The penalty on coarse levels fell from 3 to 1, which raised the recall at 200 px from 0.73 back to 0.77 and cost one empty image. The refitted probability has a slope of 2.35 and an offset of 0.01.

## Result

The test split was read once with the new weights, after these choices.

| Test split, default threshold | Before | After |
|---|---|---|
| AP50, recall, false alarms per image | 0.900, 0.888, 0.69 | 0.902, 0.885, 0.62 |
| Empty images with a detection: original, black-hot, transposed | 23%, 43%, 46% | 19%, 33%, 36% |
| Recall beside a fire | 0.68 | 0.75 |
| Real people: half covered, rotated, 12 px, 40 px, 200 px | 0.64, 0.82, 0.77, 0.89, 0.86 | 0.67, 0.80, 0.77, 0.93, 0.82 |
| False alarms per empty image with an overlay (both with the new logos) | 0.44 | 0.34 |
| Boxes on the logo in 90 frames of another camera | 6 | 2 |

The gain on the original images is small: at exactly equal recall, the shipped settings give 0.65 false alarms and 28% on the validation split, against 0.66 and 29%.
The clear gains are on black-hot, transposed and low-contrast images. Five training backgrounds show the logo of that other camera's maker.
The [first detector](person-detector.md) remains better in AP50 (0.911), in recall (0.90), at 12 px (0.79) and on half-covered people (0.68).

## What the false alarms are

Before the last two constants changed, the shipped weights gave 173 false alarms on the validation split. 53 of them overlap a labelled person at an IoU of 0.3 or more,
and 40 lie in 30 of the 119 empty images. These 40 were model-labelled from their crops:

| Boxes | Content |
|---|---|
| 6 | People seen from above, in one image whose labels call them cars |
| 9 | Probably people or riders without a label |
| 3 | Labelled bicycles |
| 22 | Other warm or dark objects, or undecidable |

Without the first two rows, 22 images (18%) would remain. Wrong labels therefore do not explain the miss.

## Wrong guesses

- I expected revisits in the same view to remove false alarms. Run B had more of them at equal recall, and 84 misplaced boxes (IoU 0.3 to 0.5) instead of 54.
- Run B reached 0.79 on half-covered and 0.87 on rotated people, but every mix of crops traded these against upright crowds. That again suggests a limit of capacity.
- I expected the annealed run to beat an average with the old weights. It did not.
- The verifier alone rose only from an AP50 of 0.84 to 0.85. After run A, its false alarms included trees and lamp posts that the first network rejects.
