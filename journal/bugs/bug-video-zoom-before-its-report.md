# A zoom misplaced a person beyond the uncertainty

**Found by** an independent test of cameras and videos.

**How it showed.** A photo 0.4 s after a zoom from 4x to 1x gave a position 17 m from the person, with an uncertainty of 6 m.

**Cause.** The field of view is requested once a second, and an image waited only for the next report of the direction.

**Fix.** It also waits for the next report of the field of view, unless the mount states one. The shift of the view's sides between the two values is part of the position's error.
Adding that age to the age of the direction was rejected: a second of flight would then widen every position.

**Cost.** An image of such a camera waits up to about 1 s longer, and up to 5 s if the camera stops answering.

**Tests.** `TestUncertaintyCoversAZoomThatIsReportedAfterTheExposure`.

**Open.** The resolution still uses the earlier value. A zoom that is undone between two reports, or after which the camera is silent, goes unnoticed.
