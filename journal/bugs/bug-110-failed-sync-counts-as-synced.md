# Bug 110: a commit whose sync failed counted as synced after a restart

**Found by** the storage tester, a model, on a FUSE disk below the real page cache. A `delivered` message was gone after a later power cut.

**Cause.** After a failed `fdatasync`, Linux keeps the pages cached and marks them clean. Recovery read the frame from the cache and "made it durable"
with a sync that had nothing to write. The manifests had the same fault.

**Fix.** Recovery reads the segments and manifests with direct I/O (`files.System.OpenUncached`), so it sees what the medium has. A frame that never
reached it was never reported, and is dropped.

| Rejected option | Reason |
|---|---|
| Write the last frame again | It was usually synced and reported, and a power cut during the rewrite could tear it |
| Rewrite it only if the medium differs | Headers, manifests and the erasure of a torn frame would each need the same code |
| Evict the pages, and read as before | The kernel may keep a page. This is only the fallback for a file system without direct I/O |

**Cost.** A restart reads its 4 to 8 MiB from the disk, as a boot does. The time is not measured.

**Test.** `TestCommitWhoseSyncFailedIsNotTakenForSyncedAfterARestart`, on a model of the page cache.
