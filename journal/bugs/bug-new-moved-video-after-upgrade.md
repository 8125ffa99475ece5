# A watched video that was moved after an upgrade got a second row

**Found by** the tester of the operator's tools, a model.

**How it showed.** The previous release scanned a video with its .SRT file. After the upgrade, both files were moved, and the table listed the person twice.

**Cause.** The ID of a video's content had gained the digest of its .SRT file, which the earlier journal entries lack.

**Fix.** `submit --watch` also looks up the ID without that digest.

**Test.** `cli.TestMovedVideoOfAnEarlierReleaseGetsNoSecondRow`.

**Cost.** For a video that the previous release scanned, a corrected .SRT file of the same size is not noticed, as in that release.
