# Each repeated scan of a damaged video sent further reports

**Found by** the third clients tester, a model.

**How it showed.** For 79 frames with a person, the post had 96 reports after repeats of `submit --idempotency-key`. Restarts of `--watch`, or of a handheld during an upload's scan, added reports too.

**Cause.** A frame's idempotency key depends on its pixels, and ffmpeg's decoder threads conceal damage differently in each run. The fix of bug 219 covered only the drone's camera.

**Fix.** A clip is decoded on one thread, which gives every interface the same frames each time. Keeping four threads for intact clips was rejected, because only the decoding shows all damage.

**Test.** `video.TestDamagedClipGivesTheSameFramesInEachDecoding`. Its first clip, at 20 frames a second, did not show the bug.

**Cost.** `scan` takes 6.8 to 7.1 s instead of 3.5 to 3.6 s for one minute of 640 × 512 H.264. Larger frames were not measured.

**It came back for HEVC** with ca07735a, which decodes on several threads until the decoder's first message. Of 15 HEVC clips with a few damaged bytes, three then gave other results than on one thread,
and two of those had no message at all. One gave three results in six scans. Only H.264 and MPEG-4 now use several threads: 30 damaged H.264 clips gave the results of one thread, and so did 70 with one or two flipped bits.
Among 49 such MPEG-4 clips the pixels were equal too; in one, an error message came one frame later. `video.TestHEVCClipIsDecodedOnOneThread` has the case.

**It came back for MPEG-4 too.** In one of four runs of the test that compared both decodings, a frame that one thread marks as following an error was announced as intact, before the other thread's message.
The order of ffmpeg's lines is thus no evidence. The threads are removed, which gives up their gain of 30%. Commit c13d3668 has their last form.
