# Bug 651: a full inbox deleted an unpaired phone's messages, and ignored a lagging reader

**Found by** independent tests of client histories, administration, delivery and connectors. After a restore or a revocation, a phone that was paired again as the same person
lacked 100 of 420 team messages, without `gap`. A named reader behind deleted entries got the same page for ever, although each acknowledgement returned 204.

**Causes.** `listReaders` counted only paired phones, and nothing recorded a deletion that a person had not acknowledged.
`acknowledgeCursor` and `sendPhoneReceipts` took every `gap` for a cursor of a lost disk, although a valid cursor before a deleted entry has one too.

**Fix.** A person stays a reader while they can be paired again, and whatever is deleted unread gives a gap.

| Phone | A full inbox |
|---|---|
| Paired, or unpaired by a restore or a damaged record (`AwaitsPairing`) | Waits for it. The owner can now revoke such an unpaired phone |
| Revoked, or known only from the mission log | Compacts its unread entries, so they no longer count against the limits. `purgeCompacted` deletes the oldest beyond `inbox_retention_bytes` or 7/8 of the store, and stores the person's missed cursor first |

An acknowledgement is ignored only if `IsCursorIssued` fails.

**Options.** Waiting for a revoked phone would block the handheld for good, because revoking is the remedy for an idle phone. Keeping its entries without a bound would fill the disk.
Keeping only those before the revocation would lose what arrives between a lost phone and its replacement.

**Cost.** After a revocation, a full inbox rewrites an entry instead of deleting it, and can take 7/8 of the store instead of 3/4. The record `m/compacted` has a second field, which is 0 if absent.

**Tests.** `message.TestRandomPairingsSkipNoEntryWithoutAGap` (seeded, with a limit of 3 entries), `TestEntriesOfAFormerReaderNeverFillTheStore`, `api.TestRevokedPhoneBlocksNothingAndKeepsItsGroupMessages`,
`TestPhoneThatARestoreUnpairsStaysAReaderUntilItIsRevoked` and `TestNamedReaderBehindDeletedEntriesAdvances`. The last three fail with the service of 843f9177.
