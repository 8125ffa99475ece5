# A scan searches only ground at which it could see a person

**Problem.** A mosaic of real frames with 740 people, scaled as if seen from 800 m, gave "nobody found", and the console marked its ground as searched. So did the far part of
every oblique view. The only limits were a footprint's cut at five heights and the map's at 2 km.

## Which quantity

| Option | Why not, or why |
|---|---|
| A person's length in pixels, from the detector's table (12 px: 0.84) | It needs a person's length in metres. HIT-UAV's labels are 1.78 m long at 30° below the horizon, 1.40 m at 60° and 0.97 m at 80°. With 1.7 m, the limit would be a guess that is too lax from above |
| The length of a pixel along the ground, which grows with 1/sin² of the depression | It would reject oblique views in which standing people are found best |
| **Metres across one pixel at the point's depth** | It can be measured directly, because HIT-UAV's file names give height and depression. It is linear in the ray's downward part, so each limit is one more half-plane for the existing polygon clipping |

The lens is not in the data. I assumed 25 mm over 17 µm pixels, and found no copy of the paper's sentence. The labels' 1.78 m in the flattest views support it.

## Measurement

`tools/resolution-study` reduces images by 1 to 8 and tiles them, so the detector sees a full frame and does not enlarge it. Recall in steep / oblique views:

| Metres per pixel, up to | 0.10 | 0.12 | 0.14 | 0.16 | 0.18 | 0.20 | 0.22 | 0.30 | 0.40 |
|---|---|---|---|---|---|---|---|---|---|
| Validation, 1,168 people | 0.93 / 0.93 | 0.80 / 0.88 | 0.64 / 0.89 | 0.87 / 0.81 | 0.24 / 0.75 | 0.48 / 0.65 | 0.11 / 0.62 | 0.00 / 0.31 | 0.00 / 0.09 |
| Training, 8,533 people | 0.93 / 0.97 | 0.86 / 0.94 | 0.60 / 0.93 | 0.75 / 0.87 | 0.23 / 0.82 | 0.38 / 0.75 | 0.06 / 0.65 | 0.01 / 0.33 | 0.00 / 0.09 |
| Validation, half the sensor's pixels, enlarged twofold | 0.80 / 0.85 | 0.59 / 0.75 | 0.49 / 0.75 | 0.77 / 0.66 | 0.15 / 0.57 | 0.44 / 0.51 | 0.09 / 0.41 | 0.00 / 0.17 | 0.00 / 0.05 |
| Validation, a quarter, enlarged fourfold | 0.31 / 0.42 | 0.18 / 0.28 | 0.17 / 0.23 | 0.23 / 0.15 | 0.00 / 0.12 | 0.04 / 0.05 | 0.00 / 0.05 | 0 | 0 |

The limits are 0.12 (good) and 0.16 (searched), from the steep views. Oblique views would allow 0.22, but their people stand, and a lying survivor is foreshortened there.

My guess that the sensor's information sets the limit was wrong. The last two rows count enlarged pixels: at 0.20 m per *sensor* pixel, an enlarged frame still has a recall of 0.80,
where a plain one has 0.48. The network's smallest size sets the limit. An enlargement is therefore credited up to 1.5 times. Enlarging every frame from high up would raise the
usable height by that factor, at 2.25 times the work; that is not built.

## Footprints

The first design gave each frame disjoint strips. The ground that two possible directions both show is convex, but the rest of the view is not, so footprints are nested instead:
the whole view first, as before, and then its searched and its good part. The map keeps one bit layer for each quality, so the order of scans does not matter.

Shrinking the *searched* part by the position's error would be exact, but with the default assumptions (65 m at 10 m/s, over a view of 50 m) no ground would count, although a straight
flight does cover its strip. The error therefore shrinks only the good part, until it exceeds twice the view's width.

A file without a height keeps `nobody_found`, with "ground resolution: unknown". Making it `inconclusive` would cover at least 7 of the 13 real sample files and all of HIT-UAV, and hide the real warnings. It has no footprint anyway.

**Effect on real files.** The verdicts and counts of the 290 validation images are unchanged. Two of the 13 camera samples change to `inconclusive`; both show the horizon.

**Size.** No packet type or duration constant is new. Three constants hold the detector's limits.
