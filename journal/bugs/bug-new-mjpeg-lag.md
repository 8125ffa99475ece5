# The growing lag of an MJPEG stream misplaced findings

**Found by** the author of the fix for bug 212, a model.

**How it showed.** Over a link that was steadily slower than the stream, findings got the position of a later moment, without a larger uncertainty.

**Cause.** MJPEG has no timestamps, and only a stall counted as a delay.

**Wrong guess.** This was thought to be undetectable, because the frames arrive exactly as those of a slower camera do. Their bytes do not: a slow camera leaves the link idle between frames, and a link with a backlog is never idle.

**Fix.** One ffmpeg process now downloads the stream and another decodes it, and `video/backlog.go` times the bytes between them. A frame's delay is bounded by the time since the link was last idle.
The link counts as idle when, for three frames in a row, the pause before the frame is twice as long as any within its predecessor. Go's HTTP client was not used, because it lacks ffmpeg's digest authentication.

**Test.** `video.TestGradualLagOfAStreamIsBounded`, `TestLinkThatHasCaughtUpHasNoLag` and `TestDelayOfAnMJPEGFrameCoversASlowLink`.
The former test of the known issue gave only the frames' arrival times, so no code could pass both it and `TestSlowStreamIsNoStall` without assuming a frame rate.

**Cost.** A second process for each MJPEG stream. The bound is loose: a camera that fills its link, and drops frames rather than queueing them, also gets a growing uncertainty.
So does an RTSP camera with a slow clock. From 10 s on, that raises the fault `camera` (`camera.TestLongDelayOfAStreamIsAFaultWhileItLasts`).

**What no receiver can measure.** A camera that is late by a constant time, or that queues whole frames internally and sends each at full speed, gives the same bytes at the same times as a punctual camera over other ground.
The uncertainty covers half a second of that, and `delay_ms` states the rest (`camera.TestKnownIssueUndeclaredCameraDelayIsNotCovered`).
