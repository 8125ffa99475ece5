# A zoom misplaced a person beyond the uncertainty

**Found by** an independent test of cameras and videos.

**How it showed.** A photo 0.4 s after a zoom from 4x to 1x gave a position 17 m from the person, with an uncertainty of 6 m.

**Cause.** The field of view is requested once a second, and an image waited only for the next report of the direction.

**Fix.** It also waits for the next report of the field of view, unless the mount states one. The shift of the view's sides between the two values is part of the position's error.
Adding that age to the age of the direction was rejected: a second of flight would then widen every position.

**Cost.** An image of such a camera waits up to about 1 s longer, and up to 5 s if the camera stops answering.

**Tests.** `TestUncertaintyCoversAZoomThatIsReportedAfterTheExposure`.

**The footprint.** A later independent test took a photo 0.4 s after a zoom from 1x to 4x. It marked the wide view as searched, 16 times the area, because the camera kept the earlier focal length and `weak` ground has no margin.
The camera now has the longest focal length around the exposure, and the shortest as `MinFocalLength`, which gives the resolution. A drone of an earlier release ignores that field.
`PictureZoom` could not carry it, because the detector credits an enlargement. The test is `TestPhotoDuringAZoomHasTheNarrowFootprintAndTheCoarseResolution`.

**The corners.** With that focal length, a person in the corner of a wide photo just before a zoom to 8x was 53 m off, at an uncertainty of 50 m. Before, the position was exact.
The uncertainty had the shift of the view's sides, and now has that of its corners. `TestUncertaintyCoversAZoomThatIsReportedAfterTheExposure` expects the larger figure.

**Open.** A zoom that is undone between two reports, or after which the camera is silent, goes unnoticed. A drone of the sixth release scans such a photo at the narrow view's resolution.
