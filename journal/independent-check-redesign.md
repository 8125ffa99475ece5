# The independent check of holder sets, flags, the all-hands log and restore

A model that wrote none of these four mechanisms listed their promises from the brief and the docs, and checked records of real processes against them.

## Promises and their checks

The old rules could not simply be relaxed: a flag or `unknown` that needs no cause would excuse any duplicate, wrong order or lost outcome. So each exception needs its documented cause in the record.

| Promise | Rule | Field trials |
|---|---|---|
| `copies` is 0, 2 or 3, and never falls | `api-copies` | All |
| From `copies: 3`, a message survives its sender and any two drones, or a region | `third-copy`, `P3-no-loss` | `two_holders`, `region` |
| A finished hand-over leaves nothing on that disk alone | `hand-over`, `P3-no-loss` | `landings` |
| The list is ordered, and one disk takes a message once. Flagged entries are beside it | `P3-order`, `P3-no-duplicate`, `api-beside-list` | `random_disk_losses` |
| `early` needs 30 s without the predecessor, and later joins the list. `late` and `maybe_repeat` need a lost disk | `P3-flag`, `P3-complete-list` | `early`, `late`, `maybe_repeat` |
| All-hands messages outlive their sender and each drone in turn, in order with direct ones | `P3-no-loss`, `P3-order` | `all_hands` |
| Exactly the open jobs past their deadline are `overdue` | `P4-overdue` | `overdue` |
| `unknown` needs a restart, 60 s, and drones that cannot answer | `P1-known-outcome` | `restored_jobs` |
| A backup has everything from before it, and only the owner gets it. A restore unpairs the phones, and decides no job again | `restore-complete`, `backup-private`, `restore-unpairs`, `restore-decides-nothing` | `backup_under_load`, `backup_access`, `camera_backup`, `video_backup` |
| A damaged backup or a full target changes nothing, and no node starts from a killed restore | `restore-refuses` | `failed_restores` |

## What it found

The random trials found none of these. Each came from asking who else holds an item, or who acts on an outcome.

| Find | On real processes | Fix |
|---|---|---|
| Drones that were stopped together counted each other as holders of the all-hands log | All five reported a finished hand-over. After their disks were wiped, 5 of 5 stored messages were gone | A sync packet says whether its origin drains. One byte, no packet type or constant |
| A restored camera's open jobs ended as `unknown`, which deleted their inputs while their keys marked the files as scanned | 10 of 30 images with a person were never reported | A camera's jobs continue as after a crash |
| The waiting frames of an uploaded video ended the same way, and the file was then deleted | `not_scanned` instead of `people` | The video retries a frame whose outcome is `unknown` |
| A restored recipient got a message again without a flag, if the sender had delivered it past its two drones | 3 of 3 messages | A drone that has no route to the sender marks its offer as stale |

For the camera, a retry was the first idea, as for the video. But a stream's frame exists only as the job's input, and a crash between `unknown` and the retry would lose it.
Running the job again decides it twice in principle. No person waits for a camera's job, and a second scan gives the same result, so a missed survivor weighs more.

For the hand-over, requiring two neighbors always would keep a drone at the edge of a large mesh from ever finishing. Its only neighbor now counts if that has another.

## The simulator's checker

"Silence decides no job" had removed every time limit after a restart, and allowed `unknown` for any pending job. The checker now requires a drone that was out of reach, looks for a tombstone in the last 21 s of the
silence and not only in its first second, and restores the time limit once a drone with the job has accepted a later one. Seeds 8800000 to 8800399 pass with these rules.

## What stays open

- A route outlasts its handheld's departure by seconds. With a restore that took under a second, one of three runs of `maybe_repeat` still had no flag; with 15 s, none of four. The price of that fix is a false `maybe_repeat` on each waiting message of an absent sender, after a lost disk.
- A restore ends an accepted job as `unknown` although its drones have the result, because a result is no tombstone. A person in that image is found only if somebody submits it again.
- The history has no event for `overdue` or `copies`, so only the HTTP records check them.
