# The upgrade step for files without a height accepted doubted scans

**Found by** an independent test of the [verdict for such files](bug-634-nobody-without-a-search.md#a-file-without-a-height).

**How it showed.** The changelog let a program accept a scan with the warning `ground resolution: unknown`, because no scan with another cause for doubt has it.
After the exclusion of a faulty drone, six of eight uploaded videos of a person were `inconclusive` with that warning, and so were the results of the corrected jobs.

**Cause.** A correction added its own warning to a video or a table's row, and kept the other. A job's `result` never changes.

**Fix.** `executor.OmitUnknownResolution` removes the warning wherever a doubt is added. The upgrade step now names `correction`, and the results of earlier drones, which have `nobody_found` and no warning.

The same verdict made `submit` take a frame whose false alarm was corrected for a failed job, and so for a gap, if the video had no height. Only a frame in doubt is one now. That was found by reading.

**Tests.** `TestVideoInDoubtLacksTheWarningThatOnlyTheResolutionIsUnknown`, `TestRowInDoubtLacksTheWarningThatOnlyTheResolutionIsUnknown`, `TestFrameFollowsTheCorrectionOfItsJob`.
