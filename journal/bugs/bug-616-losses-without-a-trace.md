# 616: Damage without a fault, a deleted record that returns, and a forgotten withdrawal

**Found by** a reading of the journal's own admissions.

## A rescuer's map showed withdrawn ground as searched

A log that was short of space evicted all events of searched ground, including those that withdraw scans. A scan that arrived later then counted after the next start.
The sweep now keeps an event that withdraws jobs, and a withdrawal whose root it has never had. Recalling the withdrawal when its scan arrives was rejected, because that needs a link to a post.
Such an event stays for the whole mission, in place of its tombstone. `TestWithdrawalOfGroundOutlastsAnEviction` shows it.

## Open

**Damage to the last second's commit raises no fault** (`TestKnownIssueDamageInTheLastSecondRaisesNoFault`). A commit that was synced and then damaged can leave the same bytes as one that a power loss
interrupted. Only a second write that is synced after the first, and before the confirmation, tells them apart. So no fix has one sync for each commit, unless every power loss during a write raises the fault.

The second sync was tried: `l.watermark.file.Sync()` after `raiseTo` in `wal/commit.go`. The test then passes. The data is still lost, but with a fault.

| `bench` of `demo.yaml` for 12 s, with 100 messages/s and `disk.sync_ms` 4, on a host with a load of 60 | Seed 6161 | 6162 | 6163 |
|---|---|---|---|
| Message p50 without and with it, ms | 31.5, 33.0 | 31.5, 32.3 | 30.2, 30.9 |
| Job p50, ms | 239, 241 | 242, 248 | 241, 241 |
| Slowest of about 20 jobs, ms | 278, 291 | 275, 281 | 254, 301 |

The messages' difference is below one modeled sync, so these runs probably show only the host's own disk. On a card, each confirmation would wait for two syncs, and each commit would write one more block.
It was not kept, because `TestConcurrentWritesShareOneSync` and `TestWriteWithoutCallbackIsDurableWithinOneSecond` fail with it, and its cost at the peak load was not measured.

**A deleted record returns** if both manifests and its tombstone are lost (`TestKnownIssueDeletedRecordReturnsWithoutItsTombstone`). The data file then has exactly the bytes that it had before the deletion, so no
recovery can know of that. A fourth record, or overwriting the deleted one, only raises the number of places that must fail. Dropping the whole file would lose live records. The store does raise the fault.
