# Bursts and write buffers misled the measurement of an MJPEG stream's lag

**Found by** the second devices tester, a model.

**How it showed.** Over a slow link with bursts of 32 packets, 27 of 44 reports were outside their uncertainty. A timely camera with a 16 KiB write buffer got an uncertainty of 489 m, which was a regression.

**Cause.** The [earlier fix](bug-new-mjpeg-lag.md) ignored a frame that arrived together with its predecessor, and accepted a pause only in a frame's last 4,096 bytes.

**Fix.** A frame without a pause counts as a backlog. A frame's one dominant pause may also lie a multiple of 4,096 bytes after the previous one, where a buffer ends and a burst of packets rarely does.

**Test.** `video.TestLinkThatDeliversInBurstsIsNotIdle` and `TestCameraThatWritesWholeBlocksHasNoLag`.

**Cost.** Two cases stay open, because their timing fits both a slow link and a timely camera. Several frames in each burst count as late (`TestKnownIssueCameraThatBuffersSeveralFramesCountsAsLate`), and one frame in each burst as timely (`TestKnownIssueBurstsOfOneFrameHideALag`). Undoing the earlier fix would misplace findings over every slow link.
