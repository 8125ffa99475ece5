# A repaired copy cleared a job's `late` flag

**Found by** an independent test of the [fix for clock steps](bug-633-accepted-job-without-result.md), which had caused it.

**How it showed.** A handheld was off past a job's deadline of 20 s, and one drone of the accepted pair got an empty disk. The result came after 31 s and read `late: false`, with `committed_ms` near 4,000. No clock was stepped.

**Cause.** The handheld took the time for which a drone of that pair had had the job as an upper bound of its age. A repair or a further attempt can bring the same drone a new copy at any time.

**Fix.** Each age says whether the copy precedes the acceptance: it came from an upload of a job that was not yet accepted, or as the second copy of a first attempt. Only such an age is an upper bound. No release has sent that packet.

**Cost.** One byte for each job in that packet. After a forward step of the clock, a job whose first attempt failed needs the answer of the drone that took its upload.

**Test.** `TestDroneThatGotTheJobAgainDoesNotClearItsLateFlag`.
