# Bug 112: the background check read the page cache

**Found by** the storage tester, a model. A bit flipped on the medium of a running handheld, no fault came in 30 s, and the next start had lost the message.

**Cause.** The store had written those pages itself and read them every few seconds, so they never left the cache. The tests damaged files through the
file system, which changes the cache too.

**Fix.** The check opens each file by name and reads it with direct I/O. It now also reads the manifests. Evicting the pages instead would destroy the
last good copy of an archived record. With direct I/O the repair reads that copy, so damage to a cached data file now costs nothing either.

**Cost.** An idle node reads up to 2.2 MiB a second from its disk, in requests of at most 128 KiB. The effect on syncs is not measured, and no memory card was available.

**Tests.** `TestBackgroundCheckRepairsDamageThatThePageCacheHides` and `TestBackgroundCheckReplacesOneManifestBeforeTheOtherIsDamaged`.
