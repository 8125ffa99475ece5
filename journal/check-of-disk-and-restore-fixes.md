# Check of the fixes for disks, backups and replacements

An independent test of bugs 611, 612, 614, 615 and 652 to 654, and of a store that is removed or copied while its node runs. It used real processes on one busy host.

## What broke

Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replacement post took the backup, restarted before its first contact, and later sent a private text to the backup's assignee | Its catch-up began only in memory, and its disk has no restore ID | The record `mission/adopted` makes each start continue the catch-up | `TestCatchUpOfAReplacementWithABackupOutlastsARestart` |
| A snapshot of the same run was put over a killed node. It started with 200 of 600 messages and a revoked phone, without a fault | The run number grew only at a start and a stop | It also grows every minute | `TestOlderCopyIsDetectedAfterAnyEndOfARun` |
| The same followed from a copy over a running node and a restart | The stop raised the lowered counter again | Only a start does that, after it has recorded the loss | The same |
| Older files replaced those of a running node, as `rsync` does. A clean stop kept 159 of 600 messages | No manifest is an open file, and `Close` checked only their names | `Close` reads them | `TestCloseWritesManifestsAgainThatOlderCopiesHaveReplaced` |
| After a running node's directory was removed, `restore` refused the intact copy of the stopped node | The watermark was never written again | `Close` creates it | `TestRunningStoreOutlastsTheRemovalOrReplacementOfItsDirectory` |

**Cost.** Each store syncs one small file and its directory every minute. A start that has not caught up looks up one more key. After an older copy was put over a running node, the next start names a loss even if the node has written every record again.

## What held

- The 36 scripts of these bugs, and the 42 of earlier bugs in storage and operation, before the fixes above.
- A backup file and a copied directory of the sixth release, restored on the post and on its replacement, among nodes of that release: the same incidents, a task, and a new token only on the replacement.
- On a rescuer's replacement, the owner's cancellation ended only the owner's mayday, and that of a phone of the same person ended the phone's.
- A running node whose store or data directory was removed, moved, linked or replaced by equal files lost no message and revived no phone.
- With 30, 140 and 300 ms added to every read, each request tried was answered correctly, and jobs sooner than by the sixth release. With 1.2 s, requests with a key got 503, as documented.
- On a full disk with a used urgent reserve, an own mayday, a cancellation, acknowledgements, a phone's receipt, a revocation, a backup and its restore succeeded.

## Changed tests

| Test | Verdict |
|---|---|
| The oracle of `convergence_test.go` | Sound. `mayCancel` admits only the same person on a successor, which bug 654 requires. The privacy rule is stricter. `Cursor` left the equality, and has a lower bound and a check of its own. The oracle permits a successor's cancellation but does not require it; `predecessor_test.go` does |
| The trial `failed_restores` | As strict. The refusal at 36 MiB was the bug. One at 32 MiB remains, and 36 MiB must now hold every record |
| `TestRefusedMarksAreWrittenOnceTheDiskHasSpace` | Stricter. The old test called the deleted function on a store that dropped writes. The new one shows the refusal on a full store, and the mark after a restart |
| `TestBurstOfOffloadsIsBoundedAndDelaysNoCommit` | The same limit of 4. The constant that it used has grown to 67 |
| `TestRandomFaultTrials` | Stricter: the same seeds, and two further faults that must occur |
| `TestUnknownVersionIsRefusedAndUntouched` | As strict. Version 6 is now valid, and it uses the next one |

## Open

- A snapshot from a killed node's last minute can be put over it without a fault. If older manifests replace those of a running node that is killed before its next check of them, about 10 s later, archived records are lost; that follows from the code.
- A running node does not write a removed watermark again before its stop. A copy after a kill then needs `--accept-loss`.
- If the data directory is moved away without a stop, the node creates it again, and a `restore` into it fails with "file exists". The next start asks to repeat the restore.
- A handheld's own urgent texts can use the whole urgent reserve of a full disk. A received mayday then waits on the drones, as in the sixth release. That is [fixed](bugs/bug-new-urgent-texts-use-the-reserve.md).
- The field trial `power_cuts` failed once at a host load of about 100: 6 of 72 jobs ended as `executor_crashed`. The likely cause is that four of its six kills hit one job's executions (`maxCrashCount`).
  Nine further runs at once exceeded 110 s, against the usual 16 s, in 2 of 3 runs of the sixth release, 3 of 3 before these fixes and 1 of 3 after them.
- Not tried: slow reads on a drone, a camera's backup beyond the scripts, TAK on a replacement, and a merge of indexes at its real size.
