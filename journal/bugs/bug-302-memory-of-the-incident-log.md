# Bug 302: a post's memory grew by 0.8 KB with each incident

**Found by** the measurement in [open-state.md](../open-state.md). At 300 new findings a second, a post needed 0.85 GB more each hour.

**Cause.** A post kept the index entry of every incident in memory.

| Option | Result |
|---|---|
| Share the repeated strings of the entries | Built and measured: 754 instead of 786 bytes. It was removed |
| Decode the records for a query | Not built. Loading 100,000 records takes 3 s, and every refresh of the console ranks all open findings |
| One index on disk for each filter and order | Not built. It would replace every query, and each change would need several more writes |
| Delete old incidents, or stop taking reports at a limit | Rejected. Either can hide a survivor |
| Evict old entries to pages on disk | Chosen. The filters stay as they are, and run over the decoded pages |

**Fix.** Beyond 16,384 findings, a post writes the oldest entries to pages of 256. It keeps the hashes of their keys, their people's positions and each page's totals, so an unrelated report, the alerts and
the pinned maydays need no page. A message that concerns an evicted finding first restores its entry. A listing keeps only the matches up to its last row.
Each start writes the pages anew, so they add no stored format. An unreadable page is derived from the records again, and entries stay in memory while the disk refuses pages.

| One run each, on a busy host | Before | After |
|---|---|---|
| Heap of the log with 100,000 findings (`BenchmarkRestart`) | 82 MB | 19 MB |
| The same with 400,000 | Not measured | 35 MB |
| Resident memory of a post's process with 100,000 | 249 MB | 108 MB |
| Its ranked list, search and clusters, median of 15 | 34, 22 and 41 ms | 51, 56 and 75 ms |
| Its closure of a batch of 2,048 old findings | 0.8 s | 1.8 s |
| Its restart | 3.7 s | 6.3 s |

**Cost.** Besides those times, memory still grows by 51 bytes for each finding, or 55 MB an hour at 300 a second. The post's own findings, assigned ones and all other kinds keep their whole entries.
An export or the answer to a catch-up holds the IDs of its incidents while it runs. A finding that changes after its eviction leaves its old entry on disk, and the next start reuses that space.

**What remains.** `console.TestKnownIssueMemoryOfACommandPostGrowsWithItsFindings` shows that growth. Each new report must be matched with every earlier key and position, so constant memory needs an index of both on disk,
and a read of it for each report. That is possible, but was not built.

**Tests.** `console.TestCommandPostKeepsLittleMemoryForOlderFindings` is the former known issue with its limit unchanged. It measured 12.9 MB for 20,000 further findings before the change, and 0.3 MB after it.
`TestEvictionChangesNoAnswer` compares the answers of a post with those of one that cannot write pages, across changes, damaged pages and a restart.
The other tests of `console` and `tak` also passed once in a build that evicts every finding at once.
