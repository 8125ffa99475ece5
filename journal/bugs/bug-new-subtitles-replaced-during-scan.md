# `submit --watch` took the next flight's .SRT file during a scan

**Found by** the fourth devices tester, a model. [An earlier fix](bug-new-next-flight-subtitles.md) missed it.

**How it showed.** The next flight's .SRT file arrived while a scan waited for drones. The table's only row was 1.1 km off, without a notice.

**Cause.** Only a finished row recorded which recording a video belongs to, and any change of the .SRT file discarded the running scan's row.

**Fix.** The journal records the recording with the first frame, and the scans of one video run in sequence. A scan reads no .SRT file of another recording, and keeps its row when one arrives.

**Test.** `cli.TestWatchKeepsAScanDuringWhichTheNextSidecarArrives` and `TestWatchFinishesAnInterruptedScanWithoutTheNextSidecar`.

**Cost.** A late .SRT file waits for the running scan. If a scan is interrupted and its .SRT file is replaced, the next scan reports the video's people again, without that file's positions.
