# Jitter widens the uncertainty of a timely MJPEG stream

**Found by** the camera tester, a model.

**How it showed.** A link paused for 40 ms within 60% of the frames. At 5 m/s the median uncertainty was about 21 m and the maximum 136 m, against 6 m without pauses.

**Cause.** Each frame that looks busy needs an idle one before the lag is reset. That count drifts upward once over half of the frames look busy.

**Still open.** The count keeps a congested link from looking idle, and the present error is on the safe side. Two changes were tried and undone.

| Change | Result |
|---|---|
| A frame whose longest pause is at its end, but does not dominate, counts as neither busy nor idle | The test still fails, because only an idle frame resets the lag |
| A pause dominates at 1.25 times the next one instead of twice | The test passes, but a simulated congested link with bursts of 5 to 14 packets and random pauses hid up to 16% of its lag, against 0.4%. That misplaces findings |

**Test.** `video.TestKnownIssueJitterWithinFramesCountsAsLag`.
