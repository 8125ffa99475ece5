# Two cards at one mount point shared a batch

**Found by** the tester of the incident and page fixes, a model.

**How it showed.** Two cards were mounted in turn at one path and submitted with one idempotency key. Both began with `DJI_0001.mp4`. Withdrawing the second card withdrew the first card's survivors too.

**Cause.** The batch label derived only from the key and the first file's path. The label of a single video had the same fault.

**Fix.** The label also derives from the first MiB of that file. The whole file would delay the first job of a large video, and would split the batch of a video whose copy is completed later.

**The first fix was incomplete.** Two cards whose first files were identical too still shared a batch. A label from all files would have split the batch of a card that gains files.

**Second fix.** The label of a new batch derives from all of its files, and the command saves their list beside the profile before the first job. A later command continues the batch only if one list contains the other.
So some command has named all files of a batch, and two cards that each have a file of their own never share one. The handheld's jobs cannot replace the list, because an interrupted command has not submitted all of its files.
A lost list can only split a batch. The command had also printed the earlier batch of a common file as its own, and now says that its withdrawal may end other findings.

**Limit.** A card that has every file of another one, at the same paths, is that card with further files.

**Tests.** These fail without the fixes: `cli.TestTwoCardsWithOneKeyAndOneMountPointFormSeparateBatches`, `TestTwoCardsWithOneKeyPathAndFirstFileFormSeparateBatches`, `TestSubmitSaysThatABatchHasFilesOfAnotherCommand`
and `TestSubmitWithoutBatchManifestsScansItsFilesAndJoinsNoCards`.

**Cost.** With a key, the command reads 16 KiB of each image and 1 MiB of each video before its first job, and keeps 35 bytes for each file.
A card that has both gained and lost files now [gets a second batch](bug-new-resumed-submit.md) even if its first file is unchanged.
