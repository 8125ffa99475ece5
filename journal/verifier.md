# A second network against false alarms

**Problem.** 43% of the test images without people sent a survivor report. The target was 10% at the same recall. The result is 23%.

Of the 83 false alarms on the empty validation images, about half were warm spots that look like a person from above, and many of the rest were cars, shadows and other large or dark
shapes. Several of the most confident look like people without a label, so a perfect detector would not reach zero.

## Options

No GPU could be had, so everything ran on eight shared cores. The first network's weights are unchanged. Each row has the recall 0.869 on the validation split, whose
119 empty images give the last column a standard error of 4 points.

| Design | AP50 above 0.08 | False alarms per image | Empty images with a detection |
|---|---|---|---|
| Before | 0.865 | 0.87 | 42% |
| First network alone, with the new decoding and a penalty of 0.375 on coarse levels | 0.862 | 0.87 | 40% |
| Verifier 1 at a third of the weight, no penalty: 10 minutes, sampled by its error, many pasted people | 0.858 | 1.29 | 71% |
| Verifier 2 at a fifth: 8 more minutes, the sampling's bias undone, fewer synthetic people | 0.874 | 0.83 | 37% |
| Verifier 3: 11 more minutes, full target from IoU 0.4, no tiny boxes of coarse levels | 0.879 | 0.74 | 31% |
| The same, averaged with the mirrored patch | 0.884 | 0.62 | 27% |
| **Shipped:** boxes from a confidence of 0.32 (7 a frame, not 16), half the penalty, suppression at IoU 0.45 | 0.881 | 0.68 | 29% |
| Also no verification above a confidence of 0.65 (4.6 boxes) | 0.876 | 0.70 | 32% |
| Verifier 3 alone | 0.833 | 1.80 | 79% |
| Shipped, with the first network trained 19 more minutes | 0.879 | 0.71 | 30% |
| Shipped, with the mean of both sets of first weights | 0.881 | 0.71 | 30% |

The longer training raised the recall of half-covered people from 0.63 to 0.67 and lowered that of 12 px from 0.72 to 0.64, so it was not shipped. [Joint training](joint-training.md) later replaced both sets of weights.
The options `--width` and `--teacher` are for distilling a wider network on a GPU. Only `--teacher` has run, for seconds, and their gain is unknown.

**The cost.** On the test split, the recall of real people of 40 to 200 px fell by 0.02 to 0.08, that of rotated people from 0.85 to 0.82, and that beside a fire or at 160×128 by 0.03.

## Wrong guesses

- I expected the verifier to beat the first network. Alone it is much worse, and it helps only in the weighted mean.
- I expected hard examples and real people pasted on other ground to help. With them, every warm spot was a person. The pasting was removed; the two effects were not separated.
- Training images reach 9% where validation images reach 31%, although both started near 40%. More varied people are probably worth more now than more steps.

Not built: a higher threshold for a frame's first detection than for its others. Most labelled people stand in groups, so it would improve the figure by missing the lone
person whom a search is for. The `probability` gives that choice to the alarm instead. Masking what stays fixed across frames was not built either.

## Exact splits, and the work model

Verifying each cell would cost several ratings a person, and exact local maxima would need a wider halo. A part therefore rates every box that has no better duplicate *among
those it knows*, and the merge uses only the ratings of boxes that have none at all. A patch lies within the first network's receptive field, so it needs no further input.

The verifier adds 3.4% to the work on the validation images, and raised the share after the last row from 7.6% to 7.8%. Dropping the coarsest level would have recovered 0.1 points, but the recall of
people of 400 px fell from 0.70 to 0.25. Skipping the zero padding below each map recovered 0.5 points and changes no result. The first network now lags by 38 rows, and the verifier by one more on
average. The work model keeps its 40 rows. The number of verified boxes is not capped, because a cap would differ between parts; the most in one validation image was 41.

Three tests changed with this. The first network's share after the last row is now 7.14%. The test of the lag adds two rows for the verifier. The test of a split ignores the
ratings that the merge does not use, and still requires identical detections.

## Probability

A logistic curve of the combined logit was fitted to the validation detections from a confidence of 0.4, with a slope of 2.5 and an offset of -0.25.
