# Bug 615: a disk stall sustained itself, and a large store refused writes

**Found by** a design review and an independent test of limits. The refusals were found by an independent check of upgrades.

**How it showed.** After one stall of a card with 4 MB/s, no job was on time any more. A post that was filled with 1,800 findings a second refused writes for 4 s after 2.6 million.

**Invariant.** The store's own work comes in bounded parts, and a fault causes no write of what was not lost.

**Causes.**

1. A drone rewrote all pages of its marks, about 3 MB, whenever the text of the store's fault changed. That sync was the next stall.
2. The archive merged its indexes within a move, however large they were. Meanwhile new records stayed in memory, and at 32 MiB of those the store refuses data. This follows from the code; the run with millions of findings was not repeated.

**Fix.**

1. The rewrite is deleted. The store repeats a refused page by itself, and writes a damaged one again from memory. The log of all-hands messages also reacts to that text, but writes only lost entries.
2. `archive/merge.go` runs a merge of over 262,144 entries in steps of that size, with moves between them. No manifest lists its file before the last step.

**Options.** Rewriting in parts would only have spread needless writes. A higher limit of memory would have moved the refusals to a larger store.

**Cost.** During a large merge, a lookup may search a few more indexes, and records move every second. A crash repeats the merge.

**Tests.** `TestFaultOfADiskCausesNoWriteOfMarks` and `TestLargeMergeOfIndexesRunsInBoundedStepsAndLosesNothing`.
`TestRefusedMarksAreWrittenOnceTheDiskHasSpace` replaces `TestRefusedMarksAreWrittenAgainWhileALossIsStillShown`, which called the deleted function on a store that dropped writes. It fills a real store.
On real processes, 100% of the jobs were on time again from 15 s after the stall.

**Open.** `TestPostOfALongMissionStartsWithLittleMemory -findings 3888000` is yet to be run again.
