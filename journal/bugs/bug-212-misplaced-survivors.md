# Bug 212: a survivor is placed outside the stated uncertainty

**Found by** the devices tester, a model. A clients tester, also a model, found the last three rows.

**Cause.** Most rows are one mistake: the time at which something arrived was taken for the time at which it happened. **Fix.** The uncertainty now covers the view's motion over the whole span in which the
exposure may lie. Where that span has no bound, there is no ground position.

| How it showed | Fix | Test |
|---|---|---|
| All frames of a recording got its last pose (150 m off) | They get the drone's position and a warning, unless the drone saw the file grow | `camera.TestUncertaintyCoversTheUnknownTimeOfAnExposure` |
| A stream's stall (61 m), or a FAT card's times (27 m) | The span includes the stall, or 2 s | The same |
| After a pause, buffered positions counted as current (135 m) | Messages are dated by `time_boot_ms` | `autopilot.TestBufferedPositionIsDatedByItsOwnTimestamp` |
| Resuming after a hand-over lost all positions | The pose history outlives it | `field.TestImageFromBeforeAHandOverKeepsItsPosition` |
| A fixed camera took a gimbal's direction (129 m) | `pitch_degrees` wins | `camera.TestFixedCameraIgnoresAGimbal` |
| Of two gimbals, the last message won (129 m) | Gimbals that disagree give no direction, and a fault | `autopilot.TestGimbalsThatDisagreeGiveNoDirection` |
| A file's own GPS removed the motion from the uncertainty | A borrowed direction brings its error | `camera.TestFileAndAutopilotEachSupplyAPartOfThePose` |
| EXIF without a hemisphere gave the north | Such a coordinate yields to XMP, or is ignored with a warning | `thermal.TestEXIFCoordinateNeedsItsHemisphere` |
| A video without a stated duration took foreign subtitles (855 m) | Its packets give the duration | `video.TestForeignSidecarIsIgnoredIfTheTrackStatesNoDuration` |
| gpsd's 0, 0 became a mayday's position | It is no fix | `field.TestGPSDReportsBecomeFixes` |
| Subtitles at 1 Hz misplaced the frames between them | They are interpolated | `video.TestPositionIsInterpolatedBetweenSparseCues` |
| A file's angles were discarded if it had no GPS | They are combined with the drone's position | `camera.TestFileAndAutopilotEachSupplyAPartOfThePose` |
| During a dropout, another aircraft's autopilot was followed | One that was heard beside the established one is never selected | `autopilot.TestOtherVehicleIsNotFollowedAfterADropout` |

The distances are the tester's.

**Wrong guess.** With the messages dated, the tester's pause still gave an error of 150 m in one of seven runs. A sample was dated by the system clock, but its fix by the event loop's, which stands still
within a tick, so a pause inside a tick made an old position current (`field.TestPauseWithinATickDoesNotRedateThePose`). The first messages of a connection cannot be dated either, so its first half second
now gives no direction (`autopilot.TestFirstMessages…`).

**Cost.** Uncertainties are larger: 39 m in place of 10 m for the FAT card at 15 m/s. A finished recording, and an aircraft with two gimbals, give no ground position unless the files have their own.

**Lasting delays.** The first fix took telemetry that stayed late for 5 s for a slow clock. Now only a possible reboot or a constant timestamp resets the clock's offset. The delay widens the uncertainty, and from 1.5 s on it is a fault
(`autopilot.TestTelemetryThatStaysLateKeepsItsSendTime`, `camera.TestUncertaintyCoversTheDelayOfTelemetry`). An RTSP stream's own timestamps, which ffmpeg was told to replace, now measure a lag that grows without a stall
(`video.TestDelayOfAnRTSPFrameCoversAGradualLag`). The cost is that a clock that really runs slow looks like a growing delay: by over 0.1% for an autopilot or a gimbal, as in a slow simulation, and by over 0.01% for a camera.

Later fixes cover the [lag of an MJPEG stream](bug-new-mjpeg-lag.md) and the [autopilot's clock](bug-new-autopilot-clock-offset.md).
