# 636: One image became two findings

Found by independent tests of upgrades, of the connectors and of disks and clocks.

An uploaded video that was unfinished at an upgrade from f8f3d34d had its frames reported again. A frame's key has the digest of its JPEG, whose telemetry had changed, and the earlier jobs had
no `source` by which the post could join the reports. The scan of such a video now lists its earlier jobs once, and takes the one at a frame's offset if it is open or has people. A frame without
people is scanned again, which reports nothing twice. `TestFrameThatAnEarlierReleaseHasReportedGetsNoSecondJob` shows it.

## Open

None of these was attempted.

- The same upgrade in the middle of `submit` of a video, or of a camera's video.
- A photo that a drone's camera writes in two steps is reported with the digest of its first part. Waiting for the file's close would delay every report of a camera that keeps its files open.
- A sighting from a slow clock is folded before the closed finding of its image, and does not join it (`TestKnownIssueSlowClockReopensADismissedImage`). The fold lets a finding depend only on earlier sightings.
- A job can get a second outcome after a disk image is put back without `swarmnet restore`, if its tombstone takes over 1.5 s.
