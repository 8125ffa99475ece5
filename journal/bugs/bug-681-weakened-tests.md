# Bug 681: tests and checkers had been weakened until they passed

**Found by** an audit of the commits from f8f3d34d to 843f9177. Each weakening was undone, and the test was run. The numbers are the audit's rows.

| Row | Weakening | State |
|---|---|---|
| 14 | A sleep of 15 s in the trials `maybe_repeat` and `stale_carrier` | **Restored**, with a [fix](bug-629-flags-after-a-lost-disk.md) |
| 15 | The directory's test accepted 10% of outdated anchors | **Restored**, with a [fix](bug-directory-lost-news.md) |
| 16 | At most two mass maydays in a Wi-Fi trial, and 10 s more after an `unknown` job | **Restored**; see below |
| 17 | Failing Wi-Fi seeds were removed, and `go test` runs seven | **Open.** One of 308 seeds failed, with the known issue of late third copies |
| 18 | The stream trials restored no image with open jobs | **Restored** as `TestImageWithOpenJobsIsRestored`, which found a [bug](bug-636-one-image-two-findings.md) |
| 19 | `was_early` and any lost disk excused duplicates and flags | **Restored** with [bug 629](bug-629-flags-after-a-lost-disk.md#tests) |
| 20 | A rollback removed both time limits of P4 | **Restored.** They apply once a drone could answer (`checker.couldDroneAnswer`) |
| 21 | No hidden senders in the goodput test; the launcher's air tests without overhearing, and with a longer drain | **Restored**, apart from the tests that count channels; see below |
| 22 | A backlog's share of 3%, receipts over 12 drones, and a further finding at a replacement | **One fixed, two known issues** with strict tests; see below |
| 23 | CI accepts the status 1 of `bench`, and `--safety` drops whole rules | **Restored** in `check --safety`, which drops only time limits |
| 24 | CI omits field trials, a test skipped itself, and the upgrade tests skip without Git history | **Partly**; see below |
| 25 | `test/known_issues/run` accepts a pass and any violation | **Restored.** Each entry states its failure, and a pass fails CI. That showed four seeds which passed, and one (980224) which failed for another reason than its comment gave. Three have new seeds, and 457010 is a [lead](../open-leads.md#leads) |

## Row 16

Both exceptions are deleted. Without them, 307 of the Wi-Fi seeds 1 to 308 passed; 55 had more than two mass maydays, and one had 19.
Seed 184 has neither a mass mayday nor an `unknown` job, and shows two copies 15 s after the last fault. That run preceded the fix of row 22.

## Row 21

The goodput test has its case with hidden senders again, and `TestUploadsAreOverheardOnRealProcesses` runs the launcher with overhearing.
The two tests of a shared air drain for 5 s again, and each passed 20 runs at a load of about 90.
Three tests keep `disable_overhearing`. With overhearing, their near drones share one access channel by design, so only their count of four channels fails, and one of them divides those channels between two hosts.
The simulator's Wi-Fi trials kill drones with overhearing.

## Row 22

| Test | Without the weakening | Now |
|---|---|---|
| `allhands.TestCollectionOutlastsTheHoldsOfALongPath` | It failed with 20 drones. The bound of 40 s was meant for drones whose root is lost, but it also cut the root's half to 20 s | **Fixed.** The root has a bound of its own, 30 s, and the test has 20 drones. That changes only collections with a hop delay above 0.17 s |
| A backlog's share of a congested radio | With 5%, overload trial 18011 has 5.0 jobs/s on time, where it needs 85% of 6.7. The two promises [compete](../congestion-deferral.md#three-guarantees-that-the-window-had-weakened) | `TestKnownIssueBacklogKeepsLessThanFivePercentOfARadio` |
| `console.TestReassignmentByARestoredPostOverrulesNoLaterAction` | It failed in 11 of 20 runs. The replacement lists the finding with its right status and assignee, and has no card for it | `TestKnownIssueReplacementListsAFindingThatWasReassigned`. No fix was tried; it would [delay every replacement's assignments](../test-changes.md) |

## Row 24

`api.TestWaitEndsOnceWhenAFailureWaitsForTheDisk` no longer skips: the stall begins with the write of the job's acceptance, and a refused job is repeated. The upgrade tests of `cmd/swarmnet` still skip without Git history.

The three omitted field trials ran twice each, with seed 1, on 32 cores with a load average of 120 to 140:

```sh
test/independent/field BINARY OUTPUT_DIRECTORY --trials earlier_release --earlier-executable BINARY_OF_843f9177
test/independent/field BINARY OUTPUT_DIRECTORY --trials long_stalls short_stalls
```

| Trial | Seconds | First run | Second run |
|---|---|---|---|
| `earlier_release` | 53, 52 | Passed | Passed |
| `long_stalls` | 67, 64 | 2 of 111 admitted jobs failed, one 0.97 s late, and a refusal took 2.05 s | Passed |
| `short_stalls` | 63, 64 | 1 of 43 admitted jobs failed | 27 jobs succeeded, where it needs 40 |

No run broke P1 to P3. The two trials of stalls pin ten nodes to one core, and judge time limits and goodput, so other programs on that core can fail them. They were not run on an idle host, so these runs do not exclude a regression.
