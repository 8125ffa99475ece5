# A person who filled a narrow surface was cleared

**Found by** the author of the [fix for hot and cold surfaces](bug-new-surface-takes-contrast.md), a model.

**How it showed.** A synthetic raw frame with a person 5 K above a dike that was 12 pixels wide and 15 K colder than the water was `nobody_found`.

**Cause.** The network knows people by their outline. The surface's edges have several times the person's contrast, so the outline that it sees is the surface's.

**Wrong guess.** The bug was thought to need a cold surface no wider than the person. A sweep showed it on hot ones too. It had 420 synthetic frames: widths of 4 to 24 pixels, −30 to +15 K, three directions,
sharp and blurred edges, and a person at +2 or +5 K. The detector missed the person in 298.

**Fix.** `thermal/strip.go` looks, without the network, for a spot that is warmer than a narrow surface on both sides of it. The surface must lie beyond the scene's first or last decile by the distance between the two.
Such a frame gets a warning, so it is `inconclusive` unless somebody is found. One of the 420 frames is still cleared: a person at +2 K across a surface of 4 pixels.

| Variant | Result |
|---|---|
| Cells of 3 pixels | 33 of the 420 were cleared, all on surfaces of 4 or 6 pixels |
| Cells of 2 pixels, with a raw frame's least contrast for pictures too | A crosshair of 2 to 4 pixels, drawn over 100 real images, gave the warning in all of them |
| **Cells of 2 pixels. A picture needs 32 levels and an unbroken surface** | No crosshair gave the warning |

**Test.** `executor.TestPersonWhoFillsAColdSurfaceIsNotCleared`, `TestStripIsClearedOnlyWithoutASpot` and `TestSpotOnAStripOfAPictureIsNotClearedButACrosshairIs`.

**Cost.** None of 1,743 HIT-UAV images gets the warning. One of 13 sample files of real cameras, a raw frame of a Zenmuse XT2, changes from `nobody_found` to `inconclusive`.
Of 210 synthetic frames with an empty surface, 21 get the warning. In a 16-bit video such a frame is a gap. The search took about 3 ms a frame on a busy host.
A person at the very end of such a surface, or on one with less contrast, is left to the detector.
