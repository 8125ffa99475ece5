# Jitter widens the uncertainty of a timely MJPEG stream

**Found by** the camera tester, a model.

**How it showed.** A link paused for 40 ms within 60% of the frames. At 5 m/s the median uncertainty was about 21 m and the maximum 136 m, against 6 m without pauses.

**Cause.** Each frame that looks busy needs an idle one before the lag is reset. That count drifts upward once over half of the frames look busy.

**Still open.** No fix was tried. The count keeps a congested link from looking idle, so a faster reset would risk an uncertainty that is too small. The present error is on the safe side.

**Test.** `video.TestKnownIssueJitterWithinFramesCountsAsLag`.
