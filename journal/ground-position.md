# Sensor counts, and where a person is

**Problem.** Reports lay at the drone, 67 m from the laser target in one real file. Gray R-JPEGs were scanned as pictures, timestamps included; counts in
APP4 or beside an enlarged picture were ignored; and H20N boxes marked the wrong ground.

**Counts first.** All radiometric JPEGs of SanNianYiSi/thermal_parser (nine DJI cameras beside the XT2 and XTR, and five FLIR ones) now decode from their counts,
including the XT S files whose picture is truncated. Results keep the picture's size when the aspect ratios agree.

**The H20N.** The first idea was to crop the counts to the picture by `DigitalZoomRatio`. Correlating gradients refuted it:

| File | Ratio in EXIF | Best centered zoom, 1 to 1.3 | Correlation |
|---|---|---|---|
| M30T, for comparison | 1 | 1.00 | 0.96 |
| H20N wide, three files | 1 | 1.00, 1.08, 1.00 | 0.27 to 0.45 |
| H20N tele, two files | 1.19 | 1.23, 1.18 | 0.58, 0.49 |
| H20N tele | 8 | 1.04 | 0.09 |

No centered crop fits, and cropping would discard ground where somebody may lie. So previews and annotations show the counts, and a warning says that the boxes
do not match the file's own picture.

**Optics.** The equivalent focal length refers to the diagonal: the M30T's 40 mm gives 758 pixels, as does 9.1 mm over 12 µm, and the H20T agrees within 3%. The XT
series has none, so its 17 µm pitch is used. The one H20N file with a pose records 6 mm and 29 mm, which suit no thermal lens of that camera. Its people are about 70 pixels tall at
79.6 m, which implies the 44.5 mm lens, so a zoom of 8 selects that lens. This rests on one file.

**Geometry.** DJI's Mavic 3E/3T manual gives the gimbal angles as north-east-down in the order ZYX. In the laser file, distance times the sine of the pitch is 43.2 m, and the
recorded altitudes differ by 43.3 m. A position is the laser target plus the offset between two rays on level ground, which cancels most of the error at the center. That file gives
11 m of uncertainty. Without a laser, a view 10° below the horizon from 17 m gives 157 m, because the ground's height is unknown. No file has surveyed points, so the error model is
an assumption.

**A laser on an obstacle.** A laser that hit something 20 m away, from a height of 100 m, gave "within 6 m" at 85 m from the position by height. Trusting the height
instead would be as wrong on a mountainside. The position stays the laser's, and the distance to the other one joins its uncertainty. A laser that reaches further than the height
predicts adds nothing, since it cannot pass through the ground.

**Other vendors.** XMP properties are now matched without their namespace, since Autel copies DJI's names. The Skydio and Teal names come from the sample
files of Theta-Limited/OpenAthenaIOS. Parrot's and Autel's were not checked against a real file. Skydio's `CameraPositionNED/Z` is the altitude above sea level; its
`CameraPositionFLU/Z` is taken as the height above takeoff, on the evidence of one file. That thermal file carries the visible lens's calibration, so
an unknown lens now gives a position with a larger uncertainty. A test expected no position without optics. It was replaced by one that requires the uncertainty to cover the true position for lenses from 10° to 64°.

**EXIF.** The library skipped directory pointers of type 13, which the XT2 writes, and read only a TIFF's first page. The TIFF reader of this package now reads EXIF too.
The camera positions of all sample files stayed the same.

**Capture time.** Most DJI files give local time without a zone. Reading it as UTC is wrong by hours, and reading it in the node's zone would make two drones give
different results for one file. It is therefore a separate field.
