# Bug 311: checker rules and tests that were loosened

**Found by** the reviewer of the [test changes](../test-changes.md), a model. The network fixer, a model that wrote none of those changes, checked each against the current code.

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

Three rules are not restored. For each exemption that remains, there are two runs that leave every surviving device in the same state. A promise requires in one what the old rule forbids in the other.
These are arguments, and no test runs the pairs.

| Exemption | The old rule forbids | A promise requires |
|---|---|---|
| ecd4acd: the first outcome returns | A handheld shows a result and is rolled back. Without coverage, it must time the job out (P4). A second rollback erases the only record of that, and it shows the result again | The same run, but both rollbacks precede the timeout. It must show the result (P2) |
| f10be6f: `executor_crashed` follows a result | The standby is cut off. The holder cannot tell that from its destruction, so it must deliver the result (P1). The holder is destroyed, and the handheld is rolled back. The job then crashes its drones four times, and fails | The same run, but the holder is destroyed just before it finishes. The job must get an outcome (P1), and no execution gives a result |
| f10be6f: a release without a receipt is no tombstone | A drone hands its copy over and never hears of the outcome. After a rollback, it takes the job again to replace a lost drone, and gives another outcome | The same run, but the handheld crashed before it showed an outcome. The job must get a second copy and an outcome (P1) |
| f10be6f: a holder needs no audit event after the first outcome | A handheld without coverage times a job out and is rolled back. A drone that had finished sends its result, and both drones are destroyed before they record a release | The same run, but the drones survive, which the old rule accepted. The two differ only after the result is shown |
| 087defb: a pause beyond a job's slack | A job that needs 1.5 of its 3 s is accepted, and all processes then stop for 2 s | The same run without the pause, in which the job must be on time (P5). The two differ only after the acceptance |

A synced tombstone before each result is shown would make the second case rarer, but cannot remove it, because the only drone in reach may be the one that is destroyed.
The pauses of the trial `long_stalls` last at most 2 s, so a system could pass the old rule there by refusing every job with less slack. It would refuse feasible jobs, and fail at the next longer pause.
Every other trial records no pause and has the old rule unchanged.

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
