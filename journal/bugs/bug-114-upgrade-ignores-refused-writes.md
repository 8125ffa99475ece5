# Bug 114: an upgrade ignored refused writes

**Found by** the operator tester, a model. An inbox of 38,000 entries lost its newest 3,718 and a mayday. On a nearly full disk, 376 of 600 outcomes and over
200 of 600 idempotency keys were gone. A later operator tester, a model, found that a refused conversion of format 2 left 16 MiB of files behind.

**Cause.** Each layer queued all its moves at once, without a callback, and relied on the next start to repeat the refused ones. The node ran without them meanwhile.

**Fix.** `store.Migration` syncs the moves in batches before the node serves anything, and a refusal fails the start. It ignores `store_mb`, since the records were
accepted before. `Open` tests the space for the whole conversion before its first write, because from then on the earlier release cannot open the directory.
A failed conversion of format 2 is removed, also before the next attempt, which could otherwise revive records that the earlier release has deleted since.
The outbox adds the key of a message that f086509 archived without it.

Reading both forms of each record for as long as the conversion lasts was rejected, because every reader would keep the old format.

## The other writes without a callback

| Writes | Finding |
|---|---|
| The active mayday, a report's due flag, a gateway's state, a known phone, read cursors, the inbox's totals and its entry for lost writes, marks | A full reserve or a long stall dropped them silently. The store now repeats a refused write that has `UseReserve` and no callback, without the keys that were written since |
| Deletions | Only a long stall refuses them, and a record that stays is deleted again |
| A message's progress, a backlog's cursor, previews, the attachments' usage | Their loss repeats work, or leaves a count too high |

**Cost.** The conversion of formats 1 and 2 needs more free space than was documented, and the start waits for it. That time is not measured.

**Tests.** `TestMigrationKeepsMoreInboxEntriesThanTheStoreQueues`, `TestMigrationOnAFullDiskFailsAndLaterKeepsEveryKey`, `TestMigrationOnAFullDiskFailsAndLaterKeepsEveryOutcome`,
`TestMigrationAddsTheKeyOfAMessageThatWasArchivedWithoutIt`, the conversion tests in `internal/store/migration_test.go`, and `TestRefusedReserveWriteWithoutCallbackIsRepeated`.
The recorded mission of format 3 came from 97 commits before the release, and is now from f086509 itself.

## A second upgrade could delete the converted archive

The tester of the store and upgrades, a model, found this by reading. `archive.db` was removed before the log showed the new format. After a kill in between, the earlier release
started with an empty `archive.db`, and the next upgrade removed the converted files as a partial conversion. The log now gets a segment of the new format first, which takes up to 2 MiB.
`TestNewFormat2ArchiveDoesNotReplaceAConvertedOne` shows it. `job.TestStartOfANodeMigratesVersion1Records` shows that both kinds of node convert their job records when they start.
