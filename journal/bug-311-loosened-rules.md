# Bug 311: checker rules and tests that were loosened

**Found by** the reviewer of the [test changes](test-changes.md), a model. The network fixer, a model that wrote none of those changes, checked each against the current code.

| Change | Now | What shows it |
|---|---|---|
| A second decision after a rollback passed | 2c6fd79 rejects it in the simulator if a tombstone was in reach | The checker's doctored records |
| b067396 accepted a mayday's repeat out of order | Since 87712da the repeat is [outside the inbox's list](bug-203-repeat-in-the-inbox.md) | `test_field_rules.py` |
| f10be6f trusted a drone to record its tombstone | A release says whether a receipt caused it. Such a release counts as a tombstone again, unless the drone restarted | A doctored record that passed before |
| ecd4acd let any first outcome return | A first timeout may return only if a drone had its receipt. A timeout that was decided anew beside the tombstone of a result used to pass | A doctored record that passed before |
| 087defb exempted every job that overlapped a pause from `P4-admission` | Only a missed deadline is exempt, and only if pauses left the job less time than its placement had predicted | Three doctored records |
| Up to 64 of the latest 65,536 marks could be lost, in up to 6 MiB | None of the latest 131,072 may be lost, in under 3 MiB | The earlier table lost 21 and took 4.7 MB; this one loses none and takes 2.5 MB |
| 23e3d6b gave seed 16101 other jobs | `field --seed 16101 --replay-core-count 26` makes the dropped draw. Without the option, later failing seeds such as 16301 keep their jobs | The runs below |

With the stricter checker, the fault trials 311000 to 311599 and 312000 to 314399 pass.

## What no system could meet

- **A first outcome after a second rollback.** A handheld without coverage must time a job out, and no drone learns of that. The next rollback erases the only record of it. Every device is then
  in the same state as after a single rollback, where adopting the tombstone's outcome is required.
- **A second decision when no drone kept a receipt.** This covers the other cases of f10be6f. A job must end at its deadline even without coverage, so an outcome cannot always be on a drone before it is shown.
  After the rollback, every device is in the same state as after a crash before the outcome. For results alone, a synced tombstone before each is shown would close the window, at the
  price of failing finished jobs whose coverage ends just then. That was not built.
- **A pause beyond a job's slack.** Nothing runs during it, and admission cannot foresee it. Only refusing feasible jobs would avoid the failure, and P4 limits failures without a fault.

## The marks

A page had 16 slots, so a page that the hash favored dropped recent marks. Pages now vary in length, each mark has an ascending number, and a full table drops the oldest of all.
They stay encoded in memory. A page is still capped at 64 marks, four times the mean, against streams that are chosen to collide.

**Cost.** Pages have a new format, and are converted at the first start. A new mark in a full table takes 4.2 µs instead of 0.7. A first version scanned all pages for the oldest mark, and took 115 µs.

## The replay of seed 16101

Both runs shared their cores with other work, and **both failed**.

| Run | Load on 32 cores | Result |
|---|---|---|
| The six pinned trials | About 30 | `long_stalls` failed. One of 86 admitted jobs missed its deadline; it came at the start of the surge, before any pause. One of 2,438 refusals took 2.10 s |
| The three trials that had failed on f40269e, on later code | 73 | `short_stalls` failed: no job of the surge succeeded, and 36 of 2,854 refusals were late |

The missed deadline is the known fault at the start of a surge (bug 304). The late refusals were not traced.
