# A photo with a trailer or a second band lost its ground position

**Found by** the devices tester, a model.

**How it showed.** The finding had the drone's position, 104 m from the person.

**Cause.** The camera took a file with several pages for a recording, whose frames have no known time. Since the fix of bug 132, bands and unread data are pages too.

**Fix.** The camera counts exposures. Unread data counts as one only in an MJPEG or SEQ file.

**Test.** `camera.TestPhotoWithATrailerOrASecondBandGetsAGroundPosition`.
