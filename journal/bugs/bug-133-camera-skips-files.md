# Bug 133: a drone's camera skips files or frames while `/healthz` is ok

**Found by** the devices tester and the storage tester, both models. Later testers, also models, found the rows marked with an asterisk.

**Cause.** No user waits for a camera's jobs, and its failures went to the log or nowhere. **Fix.** Each file is now scanned, tried again, or named in a fault. The tests are in the package `camera`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A SEQ file above 16 MiB got no job | It was marked as done | A recording is submitted in segments of whole images | `TestRecordingAboveTheLimitOfAJobIsSubmittedInSegments` |
| An unreadable file got no job | Likewise | It is a fault, and is tried again | `TestUnreadableFileIsAFaultAndIsTriedAgain` |
| Frames after a stream's stall were lost unseen | The burst had equal timestamps, and the next frame ended the fault | The burst is spread out, and a loss is a fault for a minute | `TestLostFramesRemainAFaultAfterTheNextFrame`, `video.TestFramesOfABurst…` |
| One damaged record blocked all older images | One image's error counted for all | The image gets a second key, and its error stays its own | `TestDamagedJobKeyBlocksNoImage` |
| A stalled mount raised no fault\* | Only a call that returned could raise one | A timer raises it after 8 s | `TestStalledReadIsAFault` |
| Failed jobs raised no fault\* | Nothing read their outcomes | Each job is followed to its end; the fault is `camera_scans` | `TestFailedScanIsAFault` |
| A recording in a rainbow palette failed\* | Its decoded frames exceeded a job's input | Segments are bounded in pixels too, and a larger image is sent whole | `executor.TestFileTooLargeForARowStream…` |
| A field of view above 157° failed every scan\* | The configuration allows 170°, and the scan did not | Such an image gets only the drone's position | `TestFisheyeLensDoesNotFailTheScan` |
| A short frame stopped a growing recording\* | Each growth restarted its timeout | Only a frame at the end of the file waits | `TestDamagedFrameDoesNotHoldBackTheFramesAfterIt` |
| A damaged header lost the rest of a segment\* | A file whose first image was unreadable failed | That image is an unreadable frame like any other | `executor.TestDamagedFirstFrameDoesNotHideTheOthers` |
| A recording at 30 frames a second waited for its end\* | Two listings had to agree on its size | A file that has grown for a second is read | `TestRecordingThatGrowsBetweenAnyTwoListingsIsScanned` |
| A padded JPEG waited for a minute\* | Its padding counted as an unfinished frame | An intact image never waits | `TestIntactImageDoesNotWaitForTheDataAfterIt` |

## Wrong guesses

The first version of the segments assumed that a frame which does not decode is still being written. That caused three of the last four rows.
The first check for failed jobs read only the latest 512, and so missed a job that fails after a long wait.

## Cost

A growing recording decodes its latest segment again at each change. The camera reads its whole job ledger once at each start. Neither was timed.
