# An .SRT file that ended early lost against that of another flight

**Found by** the fourth devices tester, a model. [An earlier fix](bug-new-next-flight-subtitles.md) caused the first case and missed the others.

**How it showed.** A video's own .SRT file ended 3 s early. It never replaced a stale file, even after the `touch` that the notice advises, and the next flight's file replaced it without a fault. Both gave a report 1.1 km off.
So did `cp -r` of a video with an ignored file beside it.

**Cause.** The duration decided before the modification times did.

**Fix.** A short file now excludes others as a complete one does. It replaces a complete one if it was modified nearer to the video and the video's modification time has changed since the scan.

**Test.** `camera.TestShortSidecarReplacesAStaleOneOnceBothFilesAreTouched` and `TestSidecarOfTheNextRecordingDoesNotReplaceAShortOne`.

**Cost.** A video's own file needs the `touch` if a short stale one was modified nearer to the video.
The copy stays open for [a video without a creation time](bug-new-stale-subtitles.md), and now takes a shorter file too (`TestKnownIssueCopyOfAVideoTakesTheIgnoredSidecar`). Refusing copies was rejected, because copying a flight to a directory of its own is how a user corrects a stale file.
