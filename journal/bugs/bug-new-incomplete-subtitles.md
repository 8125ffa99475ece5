# A drone never read the rest of an .SRT file that was still being written

**Found by** the second clients tester, a model.

**How it showed.** A video's .SRT file took 8 s to arrive. The person in its last second got only the drone's position, also after a restart.

**Cause.** The camera remembered only whether a video had had an .SRT file, and waited only for the video's writer.

**Fix.** It waits until the .SRT file has stopped growing and is closed. It stores the file's size, and scans the video again if the file is longer than that.

**Test.** `camera.TestRestOfASidecarThatWasIncompleteIsRead`.

**Cost.** Each growth after a scan can repeat some of the video's reports.

**A replaced file.** The second devices tester, a model, found that this fix ignored an .SRT file that replaced a larger one. The drone now stores the file's digest in place of its size (`camera.TestSidecarThatReplacesAnotherIsReadOnlyIfItDiffers`). That caused [another bug](bug-new-next-flight-subtitles.md).
