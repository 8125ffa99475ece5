# Two cards at one mount point shared a batch

**Found by** the tester of the incident and page fixes, a model.

**How it showed.** Two cards were mounted in turn at one path and submitted with one idempotency key. Both began with `DJI_0001.mp4`. Withdrawing the second card withdrew the first card's survivors too.

**Cause.** The batch label derived only from the key and the first file's path. The label of a single video had the same fault.

**Fix.** The label also derives from the first MiB of that file. The whole file would delay the first job of a large video, and would split the batch of a video whose copy is completed later.

**Still open.** Two cards whose first files are identical too. The command cannot tell them from one card that has gained files, and a label from all files would split that card's batch.
See `cli.TestKnownIssueTwoCardsWithOneKeyPathAndFirstFileFormOneBatch`.

**Test.** `cli.TestTwoCardsWithOneKeyAndOneMountPointFormSeparateBatches` fails without the fix. **Cost.** One read of up to 1 MiB for each batch.
