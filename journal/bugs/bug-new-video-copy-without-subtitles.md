# A video's copy without subtitles took the original's positions

**Found by** the devices tester, a model.

**How it showed.** A card had a video with its .SRT file, and a newer copy without one. No report had a position.

**Cause.** Since the fix of bug 219, a video is known by its bytes alone, and the newest file goes first.

**Fix.** The copy waits for a video of its size that has an .SRT file. A video that was submitted without one is submitted again when one appears.

**Test.** `camera.TestCopyOfAVideoWithoutItsSidecarTakesNoPositions`.

**Cost.** An .SRT file that arrives late repeats the video's reports.

**Wrong guess.** At first the copy was probed before it was postponed. That took longer than a listing interval, so the original waited for a minute.
