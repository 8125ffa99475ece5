# One withdrawn report kept a watched video's late positions from the command post

**Found by** the devices tester, a model.

**How it showed.** The operator withdrew the last of a video's reports before its .SRT file arrived. The other finding never got its position.

**Cause.** `submit --watch` took the withdrawal of one job for that of the video.

**Fix.** The command lists the reports of the earlier scans, including partial ones. A frame sends no report only if the nearest earlier report, within 2 s, is withdrawn, and no open one lies since the previous frame.
The journal also holds the digest of the .SRT file, so a correction of the same size is scanned.

**Test.** `cli.TestLateTelemetryIsReportedForTheFramesThatAreNotWithdrawn`, `cli.TestWithdrawalOfAPartlyScannedVideoIsRemembered` and `cli.TestWatchScansAVideoAgainWithACorrectedSidecarOfTheSameSize`.

**Cost.** After the withdrawal of a whole batch, a sighting that only the second scan makes is reported.
