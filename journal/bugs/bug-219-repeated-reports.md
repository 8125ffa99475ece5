# Bug 219: one person is reported up to 20 times

**Found by** the devices tester, a model. The operator's tools tester found the enrolled drone, and a clients tester the slow copy; both are models. The TIFF and the FFF file turned up during the fix.

**Cause.** An image was known by a hash of bytes that can change while the picture stays the same. The tests are in the package `camera`.

| How it showed | Fix | Test |
|---|---|---|
| A growing MJPEG file was reported after every frame | A segment's key covers the file up to its last image, so it stays the same as the file grows | `TestEachFrameOfAGrowingRecordingIsSubmittedOnce` |
| A radiometric JPEG whose writer stalled was reported twice | It needs its end marker, and its key omits the thumbnails | `TestRadiometricJPEGIsSubmittedOnceWhereverItsWriterStalls` |
| A damaged video was reported after each restart, and a copy without subtitles again | The progress is stored under a digest of the video | `TestVideoIsSubmittedOnceDespiteDamageCopiesAndRestarts` |
| A copy of a recording that paused was reported | The digests of all images of a segment are stored | `TestSlowCopyOfARecordingIsNotSubmitted` |
| A TIFF file that gained pages was scanned from its start | Pages are known by their pixels | `TestEachPageOfAGrowingTIFFIsScannedOnce` |
| An FFF file whose last records came late was submitted three times | It needs all of its records | `executor.TestFFFFrameIsIncompleteWithoutItsLastRecord` |
| A drone that was enrolled again reported its card again | A file of the mission, beside the device's store, lists the delivered reports | `field.TestDroneWithANewIDDoesNotReportItsCardAgain` |

That file lists only delivered reports, because any other may have been lost with the old ID. Images that earlier releases submitted are still recognized (`TestRecordingThatAnEarlierReleaseSubmittedIsSkipped`).

## Wrong guesses

The first fix let a multi-page TIFF settle for 10 s, which a slower camera defeats. It also assumed that a copy is seen whole.
Writing 13 real camera files in small steps showed the FFF case, which the generated files lacked.

## Cost

A video is read once more for its digest. A segment of several images stores 12 bytes for each.
Where a record is missing, the drone reports twice rather than never. That happened to a grown TIFF file [after a new enrollment](bug-new-grown-tiff-after-enrollment.md).
It also happened after a restart between the first and the second page, so each TIFF photo now costs a stored digest (`TestFirstPageOfATIFFIsNotScannedAgainAfterARestart`).
