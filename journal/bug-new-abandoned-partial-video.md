# `submit --watch` never finished a partly scanned video

**Found by** the camera tester, a model.

**How it showed.** A restart printed "not scanned again" after the next flight's .SRT file had arrived, or after the video was copied again beside its own. The person in the rest was never reported.

**Cause.** A partial scan with positions counted as ended, to protect those positions. [The check for stale files](bug-new-stale-subtitles.md) also rejected the file that the first scan had used.

**Fix.** Only a complete scan prevents another. A file of the recording that the same content was scanned with is never stale.

**Test.** `cli.TestWatchFinishesAPartialScanWithoutTheNextSidecar` and `TestWatchFinishesAPartialScanOfACopiedVideoWithItsOwnSidecar`.

**Cost.** Without its own file, the repeated scan reports the earlier sightings again, without positions.
