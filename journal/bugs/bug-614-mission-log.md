# Bug 614, in the mission log: one failing read blocked every later event

**Found by** an independent test of bad disks, and a review of the design.

**How it showed.** While one file of a post gave I/O errors, every later mayday read `delivered` and was no incident. The queue of events grew without a bound.

**Cause.** The replica and the incident log each repeated a whole batch after one failed read. Each commit also read the newest page of findings, and the console read its open maydays from the disk.

**Fix.** A failed read delays only the events that need that record. The store turns a stalled read into a failed one.

- `replica/queue.go` moves a failed step to a lane of its own, which is retried each second. `incident/unfolded.go` halves a failed batch, and does the same.
- A mayday or an urgent message that waits there is folded from memory, as an incident of its own. The post can act on it, and the fold of the stored event replaces it. The console's map also shows it while the log cannot load.
- Open maydays and assignments stay in memory. A post refuses a further action on an incident whose last action it cannot apply, because both would get one sequence number.
- Each lane holds about 1,024 failures. Further events stay in the inbox or among the stored changes, and are read again from there.

**Options.** Treating an unreadable record as absent would overwrite right incidents with partial ones. Splitting the write that follows a full disk was rejected: it would take the space that
maydays need, and free none, because the inbox keeps its entries until all is written.

**Cost.** About 1 KB of memory for each open mayday or assignment beyond the 2,048 latest changes.

**Tests.** `failed_read_test.go` in `ui/console`. Its three tests fail with the fold from memory and the replay of the inbox turned off.

**Before the load.** A log that could not load answered no refresh, so a response waited for ever, the alerts gave 503 and TAK got no emergency. `incident/unloaded.go` now serves refreshes
between the attempts to load. They end with `ErrNotLoaded`, which only a caller of one provisional incident ignores: a stored incident may lack its latest action. The alerts say `partial`, and the page keeps what it had.
`TestPostThatCannotLoadItsLogActsOnlyOnNewIncidents`, the cases before a start of `TestUnreadableRecordsHideNoMayday` and `tak.TestMaydayReachesTheDeviceAndTheAlertsBeforeTheLogLoads` show it.

**Open.** While the disk refuses writes, the changes in memory are bounded only by what the inbox accepts. Until a log has loaded, TAK gets no chat or markers, and no earlier incident takes a response.
A response to a person's further mayday does not know the sequence numbers of that person's stored incident, so it merges like that of a post that was cut off.
The replay of the inbox at a start still reads on the event loop.
