# A person at the end of a cold wall was cleared

**Found by** the second devices tester, a model.

**How it showed.** Synthetic raw frames were `nobody_found` with a person at a wall's end or corner, on a short wall, or with a shore in view (12 of 12).

**Cause.** The [earlier fix](bug-new-person-fills-narrow-surface.md) needs a straight surface on both sides of the person, and takes a large shore for a part of the scene.

**Fix.** `thermal/cold_surface.go` ignores the shape, and takes the scene from the densest 30% of the histogram. A small or narrow surface that is much colder gets the warning if it has any warmer part. A first version required a whole cell of 2 by 2 pixels between the levels of the wall and the scene, and still cleared the four frames at −4 K. A second one also searched textured scenes, and warned for 193 of 290 HIT-UAV images that were converted to raw counts. The scene must therefore be uniform.

**Test.** `executor.TestPersonOnAColdWallOfAnyShapeIsNotCleared`.

**Cost.** A blurred edge counts too. None of those 290 images gets the warning from this check. One of 13 sample files of real cameras changes from `nobody_found` to `inconclusive`. The check was not tried on 8-bit pictures, where a dark overlay would be such a surface. Those and textured scenes needed a second fix.

## Pictures, hot walls and textured ground

A sweep showed that hot walls were cleared too. The check now runs on every frame and in both directions. Instead of refusing a textured scene, it scales its margins with the width of the densest 30% of the histogram.
The earlier check of uniform raw frames stays, so no frame loses its warning.

The sweep pasted walls of four shapes at −15, −6 or +10 K, with a person at +2 or +5 K, on synthetic water and on empty HIT-UAV images that were scaled to 6 K. Half were blurred.
Each was scanned as raw counts and as a white-hot or black-hot JPEG. The margins were chosen on the training and validation splits:

| Scene's margin and surface's distance, in widths | Cleared of 976 empty pictures | Cleared of 424 pictures with a person on a wall |
|---|---|---|
| Before | 629 | 234 |
| Uniform scenes only | 626 | 103 |
| 2 and 6 | 338 | 17 |
| 6 and 12 | 593 | 16 |
| 5 and 15 | 625 | 27 |
| **6 and 18** | **628** | **31** |

The test split was read once, after that choice:

| Frames of the test split | Count | Cleared before | Cleared now |
|---|---|---|---|
| Empty pictures | 224 | 147 | 147 |
| The same as raw counts | 224 | 144 | 144 |
| The same with a white crosshair | 224 | 154 | 152 |
| A person on a wall in water | 294 | 128 | 0 |
| On a wall at −15 or +10 K on real ground | 190 | 77 | 11 |
| On a wall at −6 K on real ground | 104 | 57 | 45 |

**Test.** `executor.TestPersonOnAWallOfAPictureIsNotCleared` and `TestPersonOnAHotWallOrOverTexturedGroundIsNotCleared`.

**Cost.** About 1 ms for each picture. None of the 13 sample files of real cameras loses its `nobody_found`. No real image of open water was available. There, any small object with a blurred edge gives the warning, so the cost will be higher than on streets.

**Still open.** A wall that differs little from its ground is cleared (`TestKnownIssuePersonOnAWallOfLowContrastIsCleared`). The margins that catch most of those also warn for nearly half of the cleared empty images.
