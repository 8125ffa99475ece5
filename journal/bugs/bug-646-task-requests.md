# 646: Tasks lacked the mechanisms of actions

Independent tests of the mission log and of slow disks found these.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated assignment made two tasks, and **On scene** lost to an earlier **Done** | A request did not see the step of an earlier one that had timed out and still waited for the disk | Changes of tasks and sectors wait for those steps, as responses do. They also take an `Idempotency-Key`, whose digest the step stores |
| A revoked or unpaired assignee of a marker raised no warning | Only incidents with a briefing were checked | `checkTaskAssignees` feeds the same fault and the same notice. The notice names no marker, because its name may be private |

## Cost

A request waits for up to 30 s behind a stalled disk, and then fails. A handheld with an unfinished task to watch compares its roster once a second.

## Tests

`console/task_request_test.go`.
