# A running store lost its records when its files were replaced or its directory was removed

**Found by** an independent test of the core.

**How it showed.** After a store was moved by a copy, the node confirmed writes to its unlinked files, and a clean stop lost them. After `rm -r` of the store's directory, it refused a mayday and lost everything at its stop.

**Cause.** The check of every second compared only names, and nothing created the directory again.

**Fix.** The host's `List` omits a name that is no longer the file that the store has open, so the repair of removed files applies. It also creates and locks a missing or replaced directory.

**Cost.** One `stat` for each open file, twice a second.

**Test.** `TestRunningStoreOutlastsTheRemovalOrReplacementOfItsDirectory`.

**Open.** A crash before the next check still loses the writes since the replacement. A start without a store counts as one on a new disk, and raises no fault.
