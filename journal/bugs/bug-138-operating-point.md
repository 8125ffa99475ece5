# Bug 138: the detector cleared more images with people than its predecessor

**Found by** a comparison of the releases b029730 and f086509 on labelled images, made by a model.

**How it showed.** f086509 gave `nobody_found` for 7 of the 171 validation images with people, and b029730 for 4.

**Cause.** The threshold of 0.45 was [chosen](../detector-training.md) by the recall of single people and the false alarms per image. It was kept when the second network changed the scores.
Nobody had counted the images in which *every* person is missed, which is the error that ends a search.

**Fix.** The default threshold is 0.37. The weights are unchanged. The table comes from `swarmnet scan --json` on the JPEG files of HIT-UAV.

| Detector | Validation: cleared, of 171 | Empty with a detection, of 119 | Test: cleared, of 355 | Empty with a detection, of 224 |
|---|---|---|---|---|
| b029730 | 4 | 50 | 5 | 94 |
| f086509, at 0.45 | 7 | 33 | 13 | 39 |
| At 0.42 | 5 | 37 | 11 | 52 |
| At 0.40 | 5 | 42 | 5 | 64 |
| At 0.38 | 3 | 44 | 4 | 69 |
| **At 0.37** | **3** | **45** | **4** | **77** |
| At 0.35 | 2 | 55 | 2 | 87 |
| At 0.30 | 1 | 69 | 2 | 129 |

On the validation split, 0.37 is the lowest of these thresholds that beats b029730 in both columns. The test split confirms that, but it shares scenes with the training set.
The 131 outside images of the first comparison (6 cleared, against 2) were not measured again.

**Test.** `person.TestDefaultThresholdFindsAPersonWithATenthOfTheContrast` has a person with a confidence of 0.40, and fails at 0.45.

**Cost.** Twice as many empty test images give a detection, and each of them sends a report that somebody has to look at. The added detections have a probability below 0.4,
so the number of empty images with an alarm stays at 6 and 9.
