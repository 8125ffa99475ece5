# The next flight's .SRT file misplaced the previous video's survivor

**Found by** a tester of the latest fixes, a model. [An earlier fix](bug-new-incomplete-subtitles.md) extended it to files of any size.

**How it showed.** The next flight reused the name DJI_0001, and its .SRT file was copied 10 s before its video. The command post got a second finding 1.1 km away, with an uncertainty of 6 m.

**Cause.** The drone took each change of an .SRT file for a correction. So did `submit --watch`.

**Fix.** Both store which recording a scan's .SRT file describes, by the time or position of its first located subtitle. If that file had the video's duration, the file of another recording replaces it only if it has that duration too and was modified nearer to the video.
Otherwise a fault or a notice says that it is ignored. Ignoring every replacement was rejected, because a video that is copied before its own .SRT file would keep the previous flight's positions.

**Test.** `camera.TestSidecarOfTheNextRecordingDoesNotPlaceAScannedVideo`, `TestRestOfAVideoIsScannedWithoutTheSidecarOfTheNextRecording` and `cli.TestWatchIgnoresTheSidecarOfTheNextRecordingUntilTheVideoIsUpdated`.

**Cost.** Each scan reads the .SRT file and starts ffprobe once more. `submit --watch` did not retry a partly scanned video beside the ignored file, until [that was fixed](bug-new-abandoned-partial-video.md).
A video that has not been scanned with its own .SRT file took any other that was not too long, until [a later fix](bug-new-stale-subtitles.md). Modification times alone cannot refuse that file, because a video's own may be copied at any time.
