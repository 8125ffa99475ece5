# A withdrawn false alarm kept another person from being reported

**Found by** the second clients tester, a model.

**How it showed.** `submit --watch` scanned a video of water, one frame in 2 s, and the operator withdrew a false alarm at 2.0 s. The .SRT file then selected more frames, which showed a person from 2.4 to 3.6 s. No report was sent.

**Cause.** The [earlier fix](bug-new-one-withdrawn-frame.md) muted the frames around a withdrawn one before their scan, whatever they showed.

**Fix.** The second scan also selects the withdrawn frames themselves, so that the tracker says who is in them. If somebody else appears only in muted frames, a second pass submits those frames with reports.

**Test.** `cli.TestLateTelemetryReportsANewPersonBesideAWithdrawnFrame`.

**An interrupted scan** had the opposite bug, which the same tester found: it left no journal entry, so its withdrawn reports were sent again. The first frame's job is now journaled at once
(`cli.TestWithdrawalOfAnInterruptedScanIsRemembered`). That job also shows whether `--batch` has put another video of the same name into the batch, in which case nothing is muted (`cli.TestWithdrawalDoesNotMuteAnotherVideoWithItsNameAndBatch`).

**Cost.** Such a video is decoded once more. A frame that shows both the new person and the false alarm reports both.
