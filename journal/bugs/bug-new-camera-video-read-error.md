# A transient read error made a drone's camera abandon a video

**Found by** the devices tester, a model.

**How it showed.** The card returned EIO for 3 s while ffmpeg read an intact video. The person in its last part was never reported, even after a restart or a fresh copy, and the fault named only the first gap.

**Cause.** The fix of bug 219 marked the content as done after any error but a killed decoder. ffmpeg reports a read error as it does damage.

**Fix.** The state of a video stores its gaps. A further reading that submits nothing shows which of them repeat, and the frames of the others are then submitted. A file is done when all of its gaps repeat, and its content only when it has none.
The fault lists the gaps. A failed `stat` of a telemetry file no longer counts as its absence.

**Test.** `camera.TestPartOfAVideoThatAReadErrorHidIsSubmittedLater` and `camera.TestFaultOfAVideoNamesEachGap`.

**Cost.** A damaged video is decoded once more, and once for each copy. A frame that was scanned with a read error may be reported a second time.
