# Bursts and write buffers misled the measurement of an MJPEG stream's lag

**Found by** the second devices tester, a model.

**How it showed.** Over a slow link with bursts of 32 packets, 27 of 44 reports were outside their uncertainty. A timely camera with a 16 KiB write buffer got an uncertainty of 489 m, which was a regression.

**Cause.** The [earlier fix](bug-new-mjpeg-lag.md) ignored a frame that arrived together with its predecessor, and accepted a pause only in a frame's last 4,096 bytes.

**Fix.** A frame without a pause counts as a backlog. A frame's one dominant pause may also lie a multiple of 4,096 bytes after the previous one, where a buffer ends and a burst of packets rarely does.

**Test.** `video.TestLinkThatDeliversInBurstsIsNotIdle` and `TestCameraThatWritesWholeBlocksHasNoLag`.

**Cost.** Two cases stay open, because their timing fits both a slow link and a timely camera. Several frames in each burst count as late (`TestKnownIssueCameraThatBuffersSeveralFramesCountsAsLate`), and one frame in each burst as timely (`TestKnownIssueBurstsOfOneFrameHideALag`). Undoing the earlier fix would misplace findings over every slow link.

## Bursts of about one frame

Such bursts end near the ends of several frames in a row, and three of those erased the whole measured lag. Now each busy frame needs an idle one, up to 32. Three still suffice if their pauses lie at a part's header.
The new lag is never less than the old one, so the change can misplace nobody (`video.TestBurstsOfAboutOneFrameDoNotEndABacklog`).
After a congestion, a camera that buffers its output keeps the larger uncertainty for up to 32 frames. A limit of 64 recovered too late for `TestLinkThatHasCaughtUpHasNoLag`.

The known issue's test still misses the first 1.1 s of its 100 s, during which every burst ends near a frame's end. If the bursts equal the frames, a punctual camera with a lower frame rate sends the same bytes at the same times.

A camera that buffers several frames stays late. Accepting bursts of a multiple of 4,096 bytes would pass its test, but a throttled proxy with such a buffer delivers a backlog in exactly that way, and its findings would be misplaced.
