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

## A second outcome after a disk image is put back

**No design fixes it.** Take an image while a job is stored but unsent. In history A, the handheld then crashes. In history B, the job runs on the drones X and Y, and the image is put back. If X and Y are out of reach,
the handheld and every drone that it hears have the same state in both. A must run the job, and B must not. Any drone may be X, so only the denial of every drone tells them apart, and one drone that is switched off would stop
every waiting job after each restart. A longer timeout only moves the boundary. `swarmnet restore` supplies the missing fact, and then no job runs again.

The safe choice is to run it: an image that is never scanned can hide a person, whereas a second scan gives the same output, and the post joins the reports by `image_digest`.
`TestUnsentJobRunsWithoutAbsentDronesAndKeepsItsOutputAfterARollback` has both histories, and replaces the known issue's test.

**A part of it was a bug.** The stream trials had stopped restoring images with open jobs. `simulator.TestImageWithOpenJobsIsRestored` does that again, with wiped and hidden drones, and failed in 1 of 240 seeds:
the distant third holder had got the receipt, kept no tombstone, and then denied the job. Custody told the job's protocol of a removal only if it knew the copy. It now passes that receipt too, which costs the third holder one lazy write.
400 seeds pass with that.

**So was another part.** In random trial 2101559, the drone with the tombstone was in range, but gave no answer just after a stalled read, and the handheld refused the job after 0.8 s on the denial of the one drone that its image named.
A refusal now waits up to 1.5 s for every drone in range, which costs nothing when they answer. A longer wait would break P4. `TestRefusalAfterARestartWaitsForEveryDroneInRange` shows it.

## Open

- A pause of over 10 s, or one before appended data that the file does not announce (`TestKnownIssuePhotoWithLateTrailerHasAnotherDigest`). No wait is long enough, and each delays a survivor's report, so a second finding is the safer fault.
  A fix needs a second digest in reports, of the first image alone, and a fold that joins by either. Posts of the released version would then group the same events differently. That was not built.
  One digest that ignores the late bytes was tried as a prototype on 50 real JPEG files, and rejected. That of the first image alone differs from today's for 4 of them. One that omits only unannounced data differs for 2,
  the photos of a DJI M3T and M4T, which end with 2,476 and 1,732 such bytes. Every photo of those cameras that a released device has reported would then lose its digest's match with a rescan, without any pause.
- The upgrade from f8f3d34d in the middle of `submit` of a video, or of a camera's video. It was not attempted. From 843f9177 on, a frame's report has a `source`, by which the post joins it.
