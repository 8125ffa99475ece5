# A new video took the positions of an older flight's .SRT file

**Found by** testers of [two](bug-new-next-flight-subtitles.md) [earlier](bug-new-short-subtitles.md) fixes, who are models.

**How it showed.** A new video beside an old file of the same name got the old flight's positions. So did a copy of a scanned video beside the next flight's file.

**Cause.** At a first scan, only the name and the duration tied the two files together.

**Fix.** A file whose first subtitle has the video's `creation_time`, in some time zone, is its own, and no other replaces it. Any other file is ignored if it was modified long before the video,
or long after it while the start times disagree. The check is in the video's reader, so `scan`, `submit` and the drone share it. An upload's files get equal times, because a slow upload would otherwise lose its positions.

**Rejected.** Disagreeing start times alone do not refuse a file. No real pair of a video and its subtitles was available, so one camera with another convention would lose all positions, as would a converted video.
With both conditions, a wrong assumption about `creation_time` changes nothing for files that were written or copied together.

**Test.** `video.TestSidecarIsIgnoredIfNeitherCreationNorModificationTimeTiesItToTheClip`, `camera.TestStaleSidecarDoesNotPlaceANewVideoUntilBothFilesAreTouched`, `TestCopyOfAVideoKeepsTheSidecarThatMatchesItsCreationTime`,
`cli.TestWatchIgnoresAStaleSidecarUntilBothFilesAreTouched` and `clips.TestSlowUploadOfAVideoKeepsItsTelemetry`.

**Cost.** A video that was converted later than its .SRT file was written has no positions until both files are touched. About one in 80 other recordings within 14 hours matches by chance.

**Still open.** Files that were copied together have equal times (`camera.TestKnownIssueStaleSidecarPlacesANewVideo`). Without a creation time, such a copy also overrides an earlier scan (`TestKnownIssueCopyOfAVideoTakesTheIgnoredSidecar`).
