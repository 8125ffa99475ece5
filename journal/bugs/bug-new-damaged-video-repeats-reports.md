# Each repeated scan of a damaged video sent further reports

**Found by** the third clients tester, a model.

**How it showed.** For 79 frames with a person, the post had 96 reports after repeats of `submit --idempotency-key`. Restarts of `--watch`, or of a handheld during an upload's scan, added reports too.

**Cause.** A frame's idempotency key depends on its pixels, and ffmpeg's decoder threads conceal damage differently in each run. The fix of bug 219 covered only the drone's camera.

**Fix.** A clip is decoded on one thread, which gives every interface the same frames each time. Keeping four threads for intact clips was rejected, because only the decoding shows all damage.

**Test.** `video.TestDamagedClipGivesTheSameFramesInEachDecoding`. Its first clip, at 20 frames a second, did not show the bug.

**Cost.** `scan` takes 6.8 to 7.1 s instead of 3.5 to 3.6 s for one minute of 640 × 512 H.264. Larger frames were not measured.
