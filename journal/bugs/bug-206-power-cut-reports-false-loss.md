# Bug 206: a power cut reported a loss that did not happen

**Found by** the storage tester, a model. The power failed during a commit that started a log file, and the handheld then showed lost records and a damaged inbox.

**Cause.** With no live record in the log, that frame named its own segment as the oldest needed. Recovery retired all earlier segments on its word, and only then
dropped it as torn. The empty log seemed to end before the archive.

**Fix.** A frame that may be torn is dropped when its segment is read, before anything is taken from it. Setting the last number from the torn frame would hide the
report, but still trust its other fields.

**Cost.** Such a start reads one more log file. **Test.** `TestPowerCutDuringTheFirstCommitOfASegmentReportsNoLoss`.
