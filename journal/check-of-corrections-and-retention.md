# Corrections, tombstones, callsigns and retention on real processes

## The problem

These mechanisms had been tested only by their authors, and mostly in one process. This check was made by a model that had written none of them. It ran two to four drones and up to six handhelds
in field mode, with the harness of `test/independent`, the HTTP API and the CLI.

A faulty drone came from a build with `go build -overlay` whose scans got blank pixels while a file existed. My first version put that defect outside the pixel checksum, which caught it in every job.
Only a defect inside the checksum reaches the repeats and the corrections.

## What was tried

| Mechanism | Trial | Result |
|---|---|---|
| Tombstones in the archive | About 5,900 messages of up to 47 KB to a handheld that deletes acknowledged ones, twice. Kills, backups, a full tmpfs, and both manifests zeroed or removed, also after a restore | No message was missing or repeated. The inbox was the same after each of 10 compared losses of the manifests |
| Corrections in custody | 16 images with a person, and one faulty drone. The handheld is cut off, each drone is wiped in turn, and the handheld is killed three times on its return. Twice | All 16 ended as `people` and reached the post. 9 and 5 were corrected |
| The result of an `unknown` job | A restore with 7 and 21 open jobs, then a kill of the handheld and a wiped drone | Each accepted job got its `recovered` result and one report. 14 pending jobs stayed `unknown` without a finding |
| A callsign after a lost disk | A new and a returning person pair out of coverage, send and cancel maydays, with and without a restart | No private text leaked, and the former holder's mayday stayed open. See the second find |
| A rescuer's log | 3,200 findings of 3 KB on 40 MiB, or on `store_mb: 64`, with closures, kills and a phase in which nothing is closed. 20 evicted findings are then reopened while the rescuer is off | Its open incidents, statuses and assignees equalled the post's within 25 s, in each of four runs. While full, the log named that fault, and chat, maydays and every likely finding still arrived |
| Paced all-hands deliveries | About 1,700 messages and maydays in 25 s, while recipients and drones are killed and paused. Twice | Every inbox had every message once and in order |
| The maydays' connection pool | `connections.test.js` with the pool removed | Both tests fail, and pass with it |

## Find 1: a video stayed at "nobody"

Two faulty drones missed the person in every frame of a video, and were then excluded. The frames' jobs became `not_scanned`, but the video still said `nobody`, which the docs named as a limit.
A repeated `submit --idempotency-key` read the frames' first results, and also printed "no person detected".

| Option | Verdict |
|---|---|
| The correction rewrites the video's record | Rejected on paper. The videos open after the service, so a correction can be confirmed before anything observes it |
| Each read of a video reads its frames' notes | Rejected on paper. The page polls the list, and an hour of video has thousands of frames |
| Find the frames by the prefix of their idempotency key, or by their source | A phone's keys are hashed. A source is shared by a second upload, which must not inherit the doubt |
| **A resident record for each corrected frame, and the frames' job IDs in the video's record** | Chosen. The correction is confirmed after that record's sync |

The same trial then gave `not_scanned` for the video, and the exit status 4 for the command.

## Find 2: two persons in one mayday

The former "Medic" has an open mayday, the disk is lost, and a new "Medic" sends one before the repair. The handheld renames the new person, but both maydays are already filed under one callsign.
The post showed one incident with both texts, at the second position, 15 km from the first. The first position remains only in the incident's `maydays`.

Splitting the fold at a new person's mayday is not enough, because position events name only the callsign too. A fix needs the pairing in each event's header. [The header now names the person](persons-in-events.md).

## Other observations

- A handheld that first started after 1,220 all-hands messages, and was then killed several times, had `maybe_repeat` on all of them. That is the safe error, but the mark then says little.
- `watch`, and `submit` with the same key, do not scan a doubted image again, and `retry_of` refuses a job that has succeeded. The image needed a new key. All three now accept it, `watch` at its next start.
- An idle node on a disk without a free byte reports no fault while its log's files still have space. With those filled, the fault appears, and a mayday of 4,020 bytes still arrives.

## Changed tests

| Test | Verdict |
|---|---|
| The fake runner of the job package's verification tests | Weaker: every result had become empty, so none with detections was repeated. Only the three tests of saturated drones now use empty results |
| `TestRandomFaultsLoseNoStoredEntryAndLeaveEqualLogs` | Stricter, but a further capacity changed each seed's history. The earlier histories pass the new assertions too |
| Refusals that now read `restarted`, in the job tests and `field_rules.py` | A changed contract. No second cause is accepted, and the checker now tests that |
| `TestUnwitnessedDiskLossMarksARepeatInTheList`, `TestFormerMemberReadsNothing…` | Each replaces an expected failure with a weaker promise: a mark in place of a flag, and hidden in place of not sent |
| The recorded upgrades | They accept one more position for an incident without its own, but now check that it is the sender's |
| The manifests' damage, the browser's connections, the drain, the ferries, the idle phone, the trials' allowance | As strict or stricter |
