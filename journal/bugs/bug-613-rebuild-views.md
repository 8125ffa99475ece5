# Bug 613: derived views were not rebuilt after damage

**Found by** an independent test of bad disks.

**How it showed.** After one damaged page, a post dropped open findings for good, listed them twice, stopped merging sightings, or lost searched ground.

**Cause.** Each kind of derived record had its own repair, or none. A damaged cell, root or ground record counted as absent. After lost commits, all events were folded again,
but that compares only with the findings' records and trusted the pages, roots and cells.

**Fix.** `incident/rebuild.go` is the one repair, and replaces that of the pages. Any damaged record, and any loss that the store reports, starts it.

1. It deletes the damaged records, and removes each entry of a page and each root that no finding's record confirms.
2. It gives each finding its entry, roots and cells, drops one of two records that share a root, and counts the ground.
3. The replica reports every event, and the ordinary refold corrects the records.

It runs in steps of 256 records between the log's other work. A stored marker repeats it after a crash, and revisions continue 2^24 higher.
The first start on format 5 runs it once, which heals what the bug has left. The replica now writes its reaction to a loss at once, because the store reports that only until then.

**Options.** Deleting all views is simpler, but empties a post's list for minutes, sounds every alarm again and rewrites everything. Building the indexes in memory
would take about 500 bytes for each finding, which is 2 GB after three days at 15 a second.

**Cost.** After damage, and once after the upgrade, each finding is read three times and each event is folded. The pages name that as a fault until it ends.
An intact log does no further work.

**Tests.** `TestViewsAreRebuiltAfterRandomDamage` runs 200 rounds of damaged neighbors and undone writes, some with a second crash. It compares a post with the fold of its events, and after the repair with the other post.
It failed before the fix.
