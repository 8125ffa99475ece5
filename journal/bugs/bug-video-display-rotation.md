# A video's display rotation misplaced people

**Found by** an independent test of cameras and videos.

**How it showed.** In a video that was turned by 180° without a new encoding, one person became five, 32 to 60 m from the truth.

**Cause.** ffmpeg applied the display matrix, while the subtitles describe the sensor.

**Fix.** `-noautorotate`. Boxes refer to the stored picture, as those of a photo do. Rotating only without telemetry was rejected, because a frame's source must not depend on its subtitles.

**Tests.** `TestDisplayRotationDoesNotTurnTheFrames`.

**Open.** A video whose pixels were rotated by a new encoding shows no trace of that.
