# A transient read error deleted an uploaded video

**Found by** the camera tester, a model.

**How it showed.** Reads failed for 3 s. The video finished with a gap, its file was deleted, and the person in it was never reported.

**Cause.** Only a killed decoder led to another attempt, and ffmpeg reports a failed read as damaged data.

**Fix.** After any error the handheld waits until it can read both files, and scans again until the gaps recur, at most three times. If the files stay unreadable for a minute, it shows that error without storing it, so the next start repeats the scan. Waiting without a limit was rejected, because nobody would learn of a bad sector.

**Related.** At the limit of 100 finished records, the earliest submitted one was deleted, even if it had just finished. Records now have a sequence number in the order of finishing.

**Test.** `clips.TestVideoIsScannedAgainAfterATransientReadError`, `TestUnreadableVideoIsKeptAndScannedAfterARestart` and `TestRecordsAreEvictedInTheOrderInWhichTheirVideosFinished`.

**Cost.** A damaged upload is decoded two or three times. Read errors that hit only the decoder, in the same way in two attempts or in all three, still count as damage.

**A video that awaited its next scan could be evicted**, which was a lead from reading the code. It counted as finished, so 100 later videos deleted its files.
Only a video whose outcome is stored can now be evicted (`clips.TestUnreadableVideoIsNotEvicted`). The others take disk space until a restart, or until a user deletes them.
