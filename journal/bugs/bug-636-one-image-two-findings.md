# 636: One image became two findings

Found by independent tests of upgrades, of the connectors and of disks and clocks.

An uploaded video that was unfinished at an upgrade from f8f3d34d had its frames reported again. A frame's key has the digest of its JPEG, whose telemetry had changed, and the earlier jobs had
no `source` by which the post could join the reports. The scan of such a video now lists its earlier jobs once, and takes the one at a frame's offset if it is open or has people. A frame without
people is scanned again, which reports nothing twice. `TestFrameThatAnEarlierReleaseHasReportedGetsNoSecondJob` shows it.

A sighting from a slow clock was folded before the closed finding of its image, and did not join it. `fold.deferRescans` now folds a sighting that no action names after the first closed one of its image, as if
its clock were right. A symmetric rule in `accepts` was rejected: the closed sighting would join a group that counts as open, and the next neighbor would reopen it. The incremental fold needs no change, because it
loads all findings of an image. `TestSlowClockDoesNotReopenADismissedImage` shows it.

A photo that a camera wrote in two steps was reported with the digest of its first part. A JPEG lists its previews with their lengths, so the camera now waits up to 10 s for those. That delays only a file that
visibly lacks one. Waiting for the file's close would delay every report of a camera that keeps its files open, and a digest without previews would differ from that of every DJI photo which was reported before the
upgrade. `TestRadiometricJPEGIsSubmittedOnceWhereverItsWriterStalls` now also requires the whole file.

## Open

- A pause of over 10 s, or one before appended data that the file does not announce.
- The upgrade from f8f3d34d in the middle of `submit` of a video, or of a camera's video. It was not attempted. From 843f9177 on, a frame's report has a `source`, by which the post joins it.
- A job can get a second outcome after a disk image is put back without `swarmnet restore` (`TestKnownIssueLateTombstoneGivesASecondOutcome`). No timeout fixes that. In that test, the handheld and all drones in its
  reach have the same state as after an ordinary restart with a job that was never sent, and that job must run. Any drone of the mission can have the tombstone, so only the denial of every drone tells the two apart,
  and one drone that is switched off would then stop every waiting job after each restart. `swarmnet restore` supplies the missing fact.
