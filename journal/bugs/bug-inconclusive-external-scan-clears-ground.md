# An inconclusive external scan marked its ground as searched

**Found by** an independent test of the [verdict for files without a height](bug-634-nobody-without-a-search.md#a-file-without-a-height).

**How it showed.** A job kind printed `nobody_found` with a footprint and no `resolution_m`. The job read `not_scanned`, and the console showed its ground as `good`.

**Cause.** The verdict changed only after the check that drops the footprints of an external `inconclusive` scan.

**Fix.** That check drops these footprints too. Ground that a post already has stays.

**Test.** `TestExternalNobodyAtAnUnknownResolutionSearchesNoGround`.
