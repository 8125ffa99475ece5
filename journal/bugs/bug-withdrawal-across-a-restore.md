# After a restore, a withdrawal and a repeated scan did not meet

**Found by** an independent test of the clients and connectors.

**How it showed.** The backup preceded a scan. After the restore, `--watch` reported a withdrawn image again. And `withdraw` of a batch that was submitted again left its finding open.

**Cause.** A withdrawal names a job, and the handheld looked for jobs only in its ledger. The caught-up mission log had the lost job's sighting and withdrawal.

**Fix.** A restored handheld reads its own sightings of earlier runs from the log, and keeps those whose jobs its ledger lacks. A withdrawal also ends those of its batch, or of its image.
A new job sends no report if such a sighting was withdrawn and has the same image, kind, person and batch and no fewer people. Without a batch, that holds only for the keys of `--watch`, so that a deliberate new scan is reported.
It costs a restored handheld one pass over its own events for each withdrawal, and one for its reports after the catch-up. That was not timed.

**Tests.** `TestWithdrawalAfterARestoreEndsTheReportOfTheLostJob`, `TestOnlyTheRepetitionOfALostJobKeepsItsWithdrawal`.

**Open.** Neither waits for the catch-up, which would delay new survivor reports. A scan before it reports the false alarm again, and a withdrawal before it must be repeated. A handheld with an empty disk instead of a backup does neither.
