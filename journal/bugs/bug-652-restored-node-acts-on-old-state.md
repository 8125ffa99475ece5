# 652: A restored node acts on its old state

An independent test of restores found six cases on real processes. After `swarmnet restore`, a handheld dropped a new 911 of TAK, ignored TAK's cancellation, sent a cancelled mayday to a later member,
let its lost answers overrule a new **Done**, and reported the jobs of its backup again. A post sent a private text to the assignee of its backup.

## Cause

Every automatic message is derived from the mission log, and nothing said that the log might lack the handheld's own later events. Only maydays and cancellations had a rule for that.

## Fix

`replica/catch_up.go` has the state, and the streams that the disk has written since its loss. Updates for assignees, copies of markers, notices about unpaired assignees, copies of maydays and reports of earlier jobs ask it.

| Case | Rule |
|---|---|
| A task's answer | If a lost own answer decides a task that has a new one, the new one is sent again with the next sequence number. The streams are stored until the disk has been compared with a post, so this outlasts a restart |
| A report | After the catch-up, a sighting or a withdrawal of the job in the log stands for the report |
| A new 911 | An alert stores the restore ID, and one from a backup is never a repetition. This does not end with the catch-up, because the cancellation may still be on a drone |
| TAK's cancellation | The mayday's signed header has its origin in `Key`, which maydays left empty. The origin lists digests of the alerts' UIDs, so each alert can be ended alone. A cancellation that ends nothing gives a notice |

## Options

| Option | Verdict |
|---|---|
| Give an answer a sequence number from the clock during the catch-up | Rejected on paper. It would also beat the later answers of team mates |
| Repeat a post's action like an answer | Rejected on paper. An acknowledgement on the old state would remove an assignee that the operator has not seen. Such an action counts as concurrent, like one of another post |
| Hold every blank disk in the state | Rejected on paper. Each first start would wait, and a post would ask 2,500 handhelds. A blank disk enters it when an own event returns |
| Hold positions too | Rejected. A person with an open mayday may be moving, and an ended incident takes no position |

## Cost

A mayday from TAK has about 40 more bytes. After a restore, a TAK device that repeats its 911 causes one further mayday, and a report of the backup waits for the first comparison.

## Tests

`console/catch_up_state_test.go`, `tak/restore_test.go` and `service/restored_report_test.go`.
`console/five_ways_test.go` runs seeded histories with phones undisturbed, and with a restart, a restore, a blank disk and a replacement. It has no TAK.

## Open

- If the catch-up ends by its timeout, the automatic messages follow from whatever the handheld then knows.
- A report that follows a correction can still be sent twice after a restore.
- A mayday that an earlier release sent has no origin in its header. After a lost disk, TAK's cancellation of it gives the notice, and the rescuer page ends it.
