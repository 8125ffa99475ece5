# A wider verifier and harder crops

**Problem.** After [joint training](joint-training.md), 19% of the empty test images still sent a report, against a target of 10%, and four recalls were below 0.85.
**No option below was better overall, so the checkpoints and the decoding are unchanged.**

## What the false alarms are

The JPEG files of the 119 empty validation images give 43 boxes in 33 images. They were model-labelled from their crops, with the public labels of all classes drawn in.
An image counts in the first row that applies to it.

| Content | Boxes | Images |
|---|---|---|
| People whom the public labels call cars | 6 | 1 |
| Probably people or riders without a label | 9 | 9 |
| Warm spots of a person's size, undecidable | 13 | 11 |
| Labelled bicycles (3) and cars (2) | 5 | 5 |
| Other objects, shadows and buildings | 10 | 7 |

A detector that rejected all but the first two rows would still report on 8% of these images, and on 18% if it kept the undecidable spots.
The target therefore requires rejecting spots that I cannot tell from a person.

The figure is also sensitive to rounding. `evaluate.py` decodes with Pillow and scans TIFF files, which gives 31 validation images, not 33. On the test split it gives 19%,
and the JPEG files 17%. The documentation keeps the script's figures.

## What ran

The plan was 150 s on a GPU, with each step replayed as a CUDA graph. No GPU could be had, so that code has never run. Three stages ran on five cores, each from the one before.

| Stage | Minutes | Crops | Proposals per crop | Peak learning rate |
|---|---|---|---|---|
| A, stopped at 43% | 19 | 240,000 of 160 px | 6 | 2e-3 |
| B, stopped at 71% | 20 | 610,000 of 112 px | 3 | 1.6e-3 |
| C, annealed | 10 | 120,000 of 192 px | 3 | 4.5e-4 |

These changes were made together, so their separate gains are unknown. The commit "Add a training recipe with a wider verifier and harder crops" holds them.

- The verifier has 1.2 million weights instead of 550,000, and 3.7 times the work. It started from the old weights, padded with random channels. It sees each proposal once, without the replay buffer.
- 25% of the crops are occluded (was 17%), with covers on empty ground too. 35% are rotated (28%), 40% widely scaled (30%), and 33% revisit a false alarm (25%).
- 8% are blended with other ground, and 8% imitate the small frames of the coarsest levels. People count from 6 px, not 8.

## Options

Each row has the threshold that gives a recall of 0.87 on the validation images and their mirror images together. That is below the default threshold for the old weights, so the first row is worse than the documented figures.
A Python copy of the merge scored the Go scanner's candidates. False alarms and empty images are the mean of both sets; the standard error is 4 points for the empty images and 0.03 for a recall.
All rows but the first and the last also verify pyramid level 3.

| First network | Verifier | False alarms per image | Empty images with a detection | Half covered | Rotated | 12 px | 200 px |
|---|---|---|---|---|---|---|---|
| **Shipped:** old | Old | 0.70 | 30% | 0.72 | 0.77 | 0.73 | 0.81 |
| Old | Old | 0.70 | 30% | 0.72 | 0.77 | 0.73 | 0.83 |
| Old | None | 0.92 | 43% | 0.64 | 0.79 | 0.71 | 0.81 |
| C | None | 0.95 | 44% | 0.74 | 0.77 | 0.69 | 0.86 |
| A | A | 0.94 | 45% | 0.76 | 0.79 | 0.74 | 0.89 |
| C | C | 0.70 | 36% | 0.75 | 0.77 | 0.70 | 0.85 |
| C | C, at half of the weight instead of a fifth | 1.00 | 48% | 0.79 | 0.81 | 0.76 | 0.89 |
| C | C, deciding alone | 1.64 | 75% | 0.83 | 0.87 | 0.81 | 0.93 |
| Weights of 0.5 C + 0.5 old | C | 0.83 | 35% | 0.75 | 0.79 | 0.72 | 0.85 |
| Old | C | 0.78 | 35% | 0.71 | 0.78 | 0.73 | 0.84 |
| Old | Mean rating of old and C | 0.73 | 33% | 0.72 | 0.78 | 0.73 | 0.83 |
| Old, with a penalty of 3 sixteenths on coarse levels, not 1 | Old | 0.70 | 29% | 0.72 | 0.77 | 0.73 | 0.82 |
| Old, with a penalty of 12 | Old | 0.63 | 23% | 0.69 | 0.77 | 0.72 | 0.65 |
| Old, with a penalty of 4 on boxes at the frame's edge | Old | 0.75 | 33% | 0.72 | 0.79 | 0.73 | 0.81 |

Only the large penalty on coarse levels lowers the false alarms. It exploits that HIT-UAV has almost no large people, and would miss a third of those near the camera.
No option was measured on the test split.

## Cause

The shipped networks also report on 17% of the 857 empty *training* images, against 28% of the validation images and 17% of the test images (all as JPEG files). Much of the error is therefore no failure to generalize:
either the networks are too small or too briefly trained, or those labels omit people too. 970,000 more crops moved errors between the columns without removing any.
A wider first network and a run of ten times the length remain untested.

## Wrong guesses

- I expected a wider verifier to deserve more weight. Every weight above a fifth gave more false alarms, as with the old one. Both see 64 px around a box, less than the first network does.
- I suspected that the verifier is weak alone because it prefers badly placed boxes. Ordering the suppression mostly by the first network took the old verifier only from 53% to 50%.
- 16 of 89 boxes in empty images touch the frame's edge, against 5% of all boxes. But two thirds of the boxes at the edge are people, so a penalty there lowers the threshold for the rest.

## Reproducing the embedded weights

`export.py` reproduces `weights.bin` and `reference.bin` exactly from the committed checkpoint. Its `verifier.bin` differs in 4,830 of 554,288 bytes, probably because the embedded file was exported
before the checkpoint was rounded to float16. With the new export, AP50 moved by 0.001 and the four recalls by at most 0.01 on both splits, and the false alarms did not change. The embedded file was kept.
