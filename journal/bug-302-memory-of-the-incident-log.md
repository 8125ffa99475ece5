# Bug 302: a post's memory grows with its incidents (open)

**Found by** the measurement in [open-state.md](open-state.md). A post keeps an index entry of every incident in memory, and deletes none.

**Present size.** `go test -run XX -bench Restart ./internal/ui/console` gives 786 bytes per incident. That entry recorded 686, before the fixes of this release added
fields and keys. At 300 new findings a second, that is 0.85 GB an hour.

| Option | Result |
|---|---|
| Share the repeated strings of the entries | Built and measured: 754 bytes. It bounds nothing, and was removed |
| Keep old entries only on disk, and decode the records for a query | Not built. The benchmark loads 100,000 records in 3 s, and every refresh of the console counts and ranks all open findings |
| Secondary indexes on disk | Not built. Each filter, order, count and the clusters would need one, and all must keep working from memory while the disk refuses writes |
| Delete old incidents, or stop taking reports at a limit | Rejected. Either can hide a survivor while memory is still free |

The third option is the fix. It replaces every query path of the log, which seemed a larger risk to correctness than this growth.

**Test.** `console.TestKnownIssueMemoryOfACommandPostGrowsWithItsIncidents` is expected to fail. It measured 12.9 MB for 20,000 further incidents.
