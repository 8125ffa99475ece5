# A resumed submit splits its batch if its first file differs

**Found by** the second clients tester, a model. A new first file gave a resumed command a second batch, which one `withdraw` missed. The command prints both labels.
An absolute path in place of a relative one also creates every job again, as in f086509; that is not the same command.

**Cause.** The label derives from the first path, and each job's key from the path as typed.

**The fix was undone.** In 3e387a4 the command asked the handheld, through a new endpoint, for the jobs under every spelling of a file's path. It reused a job with the file's digest, and that job's label.
The tester of that fix, a model, found three faults within ten minutes.

- Two cards with one key and one common file formed one batch, so withdrawing the second withdrew the first card's survivors. That is worse than the bug.
- Two cards that were submitted at once chose the same keys, and 12 of 40 images got no result.
- A second card was still scanned again at another mount point.

The first fault is inherent. A card that has gained and lost files looks exactly like another card with some files in common, and joining two cards can cost a survivor, while splitting one leaves a false alarm open.

**Also rejected.** A label from the key and the directory joins two cards that are mounted in turn. A key from the absolute path repeats the jobs of f086509. A key from the content makes the first run read the whole card before its first job.

**A narrower fix.** The command now [keeps each batch's file list](bug-new-two-cards-share-a-batch.md), and continues the batch if files were only added or only removed, whichever file is first.
The jobs' keys are unchanged.

**That fix caused a regression**, which its tester, a model, found. A file that was still being copied counted as one removed and one added, and so split the batch.
The list now holds each file's size and a digest of its last 4 KiB. A file counts as completed if it still has the same start, and the same bytes before its earlier end.
An empty file or a header matches any card, so another file with content must be unchanged, and none may be missing. Leaving incomplete files out of the list would have joined the cards {a, empty b} and {a, c}.
`TestResumedSubmitContinuesItsBatchAfterAFileIsCompleted` fails without this, and `TestIncompleteFilesJoinNoCards` guards its conditions. The list now takes about 170 bytes for each file.
A copy that overwrites the start of a preallocated file still splits the batch.

The complete copy of a truncated image got a key conflict, and was not scanned. The key of an image that cannot be decoded now includes its digest, which leaves the path's key to the complete copy (`TestTruncatedImageLeavesItsKeyToItsCompleteCopy`).
A command with a key therefore decodes each image once, and an undecodable image that an earlier release submitted gets a second job. Another complete image at the same path still gets the conflict.
The documentation tester, a model, showed that this second job repeats a report if the image's first frame is intact. That stays open (`TestKnownIssueDamagedImageOfAnEarlierReleaseGetsASecondJob`).
No request looks up a job by its key, and trying the path's key would occupy it. Undoing the change would leave complete images unscanned, which is worse than a duplicate report.

The same tester showed that a directory's only file got no label, and stayed outside the later batch. With a key it now gets one. So does a single file that is named directly,
at the cost of one list for each image in a script that has a key for each. A command warns of a resumed report that has no batch.
`TestResumedSubmitContinuesTheBatchOfADirectoryWithOneFile` and `TestSubmitWarnsOfAResumedReportWithoutABatch` fail without these changes.

**The single file's batch caused a regression**, which its tester, a model, found. After three images were submitted singly, their directory's new files joined the batch that had the first image's name,
so withdrawing that image ended four findings. A batch that is named after a file now takes no other file. Naming it after the directory instead would still have grown a batch that was printed for one image.
The directory's command prints each earlier batch, and each needs its own `withdraw`. `TestBatchOfASingleNamedFileTakesNoOtherFile` fails without the fix. It replaces a test that required the wrong join.

**No fix is possible for the rest.** The files {a, b} followed by {b, c} must form one batch if they are one card, and two if they are two cards. Inode numbers and device numbers change when a FAT card is mounted again,
and a copy can keep its modification time, so the command has the same input in both cases. It takes the side that withdraws no survivor.

**Tests.** `cli.TestResumedSubmitContinuesItsBatchAfterFilesAreAdded` and `TestInterruptedSubmitContinuesItsBatchAfterAnotherCardAndWithoutItsScannedFiles` fail without the narrower fix.
`TestKnownIssueResumedSubmitWithAddedAndRemovedFilesSplitsItsBatch` shows the rest. `TestTwoCardsWithOneKeyAndACommonFileFormSeparateBatches` fails with the undone fix.
