# An interrupted start lost records of a backup, or hid a loss

**Found by** the lead developer, a model. [An earlier fix](bug-new-failed-start-hides-loss.md) had left one narrow window, known only from reading. I wrote a test for it that
ends the start after each of its disk operations in turn, and gave it four other kinds of damage too. All five failed.

| State of the disk | After a kill or power cut during the first start |
|---|---|
| The last commit is damaged | The second start raised no fault, so the node did not look for its lost messages |
| Both manifests are damaged | The second start raised no fault |
| A copy of a running node, whose manifests are older than its log (three cases) | The records that a first start takes from retired log files were lost for good, with no fault |

**Cause.** Recovery erased its evidence before it had stored its conclusions. It lowered the watermark, replaced the manifests and sealed the log with the archive's older
generation, and only then wrote `unreported.loss` and restored the records.

**Fix.** `Replay` now only decides, and writes nothing. The start then saves the loss, gives the archive what it lacks, and repairs the manifests and the log last.

That order was not enough. The archive writes its manifest once more before its first change, and each write raised the generation. An archive that was one move behind then
looked current to the next start. A manifest now keeps its generation until its contents change. My first test passed without this part, because its log had not yet retired the segment.

**Test.** `store.TestInterruptedStartHidesNoLossAndCostsNoRecord`. Its five cases fail without the fix, and one fails without the rule for generations. I did not show the bug on real processes.

**Cost.** No further read, write or sync in an ordinary start. A loss that a start finds in the archive now also makes the node search for its messages, as a loss in the log does.
