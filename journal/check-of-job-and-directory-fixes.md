# Check of the fixes for jobs, scans and the directory

An independent test of the commits from d6548b79 to 8bc1c6c8, on real processes.

## What broke

All three are fixed. The first two were regressions.

- [A repaired copy cleared a job's `late` flag](bugs/bug-repaired-copy-clears-late.md).
- [The upgrade step for files without a height accepted doubted scans](bugs/bug-doubted-scan-keeps-resolution-warning.md).
- [An inconclusive external scan marked its ground as searched](bugs/bug-inconclusive-external-scan-clears-ground.md).

## What held

| Trial | Result |
|---|---|
| Files and videos without a height, while drones and then a handheld are upgraded from 843f9177 | The new handheld shows no `nobody` for them, stored ones included. The builds correct none of each other's results. An earlier handheld still says `nobody` for its own scans |
| The same through `--watch`, its restart, and a camera without an autopilot | Each file is scanned once |
| A faulty drone is excluded, and stopped or killed while its results wait | Each wrong result is doubted or corrected |
| All drones are killed seven times during slow scans | All three succeed. One fails at d6548b79 |
| Unsent jobs, a restart with stalled writes, and a second crash | Refused after 0.8 s, and again after the crash. d6548b79 takes 9.8 s |
| Uploads of 0.5 to 3 MB on Wi-Fi | All succeed, in about the times of d6548b79 |
| Eight handovers along six drones, with broken mesh links at each | A direct message arrives within 0.4 s of the repair |
| Ten recorded histories of 45 s: 1,449 jobs and 13,713 messages under crashes, pauses, partitions, slow and lost disks, restores and rollbacks, two of them on Wi-Fi | No job rule is broken, apart from the lead on withdrawals below. After images that were put back by hand, six repeats had no label, which is a known issue |

## Changed tests

| Test | Verdict |
|---|---|
| The ferry without GPS, with 4 seeds for 16 | Stricter. The old test was skipped by default and ended at its first failure, and the new one has the four seeds that failed. All 16 pass, and would take 270 s of processor time |
| Damage, videos and cameras, with `GetVerdictIgnoringResolution` or an image with a height | As strict |
| The table of heights in `footprint_test.go` | It had become weaker: a height that is ignored also gives `inconclusive`. It now requires the right cause |
| The directory's news and lost updates, `late` after a clock step, and the verdict without a height | Stricter: former known issues, or no outdated record is accepted any more |
| The late tombstone | The old test required what no design can give. The new one checks both histories |
| Goodput with long deadlines, the checker's silence, overheard uploads, and a wait behind a stalled disk | Stricter: more cases, and no skip |

## Open leads

- Ferries without GPS, maydays behind late batches and lost registrations beyond a vicinity were read, and not tried on real processes. Neither were the pages, nor a correction of a handheld's own scan.
- A job read with a report that was no longer at the post, and without `report_withdrawn` yet, for about 0.2 s of its withdrawal.
- Scan processes that were paused 99% of the time failed their jobs with `executor_crashed` in both builds, one of them before any drone was killed.
- After a batch's withdrawal, the page's code shows "Report withdrawn" for each empty image without a height, which never had a report.
