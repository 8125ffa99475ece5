# Check of the fixes for TAK, arming, quotas and failed loads

An independent check of 614, 616, 634, 636, 643, 665, 668 and 674, of the parcel that precedes its key, and of the delay after a drone's crash. All 22 scripts of those rows pass on real processes.

## What broke

| Find | State |
|---|---|
| Drones of two unversioned builds gave healthy ones the fault `processor`, because 634 changed the output of an empty scan | [Fixed](bugs/bug-unversioned-builds-accuse-each-other.md) |
| An autopilot that fell silent before the arming kept its drone out of work for the whole flight | [Fixed](bugs/bug-668-devices-misstate-their-condition.md) |
| The deployment guide promised that any two drones in range accept work, also disarmed ones | Corrected |

## What held on real processes

- Drones that restart disarmed deliver their stored message, and relay texts and maydays. They stored a new message 8.5 s after the arming. Drones without an autopilot work as before.
- A post's polygon of 200 corners could be edited, shrunk and deleted, and a rescuer's hazard of that size arrived. That took 0.1 s with 3 handhelds, and up to 30 s with 70.
- At an absent post's quota, a light sender's message and an urgent one were stored, and a direct one was delivered. The post's return delivered all 49, and freed the whole quota.
- After each of three crashes of both drones, new scans took 0.1 s while the crashed job was withheld. That job succeeded.
- None of 13 sample camera files counts as lacking its thumbnail.

## Open leads

- A log that cannot load was not reproduced on a real process. With one unreadable record the log loads, and with an unreadable archive file the node exits at its start. Only the Go tests cover that part of 614.
- 616 and the parcel were only read, apart from their Go tests.
- A rescuer's edit of over 4 KiB to a marker of all hands reaches other teams only by a repair, after 20 s, and its device gets no notice.
- The output of an empty scan at an unknown resolution now differs from that of 843f9177. During an upgrade, that may make the known "correction" of a job that its handheld took back more frequent. An earlier drone's result has no warning in the API.
- `rtsp://admin:12/key=rest@camera/live` printed `admin:12`, the start of a password that is not percent-encoded. It is [fixed](bugs/bug-stream-password-with-a-slash.md).

## Changed tests

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `api/cancellation_test.go` | Yes: the alerts' 503 was the bug, and only a precondition | Yes, `/incidents` shows the same state |
| `footprint_test.go` | Yes: it required the missing warning | Yes |
| The armed heartbeats, `TestDisarming…` | Yes: flying drones said "disarmed" | Yes. The old sequence remains as the ground test |
| `TestKnownIssuePostCannotAct…` | No | Yes, `TestUnreadableRecordsHideNoMayday` now responds in that case, and the old test passes too |
| The evicted withdrawal | Yes: it required the eviction that the fix prevents | Yes, it fails without the fix |
| TAK's reply and last fix | Yes: direct chat has the device's own ID, and a handheld discards a client's `sender_start` | Yes |
| The other converted known issues | No | Unchanged or stricter |
| `TestJobSurvivesTheKillOfItsLeaseHolder` | Yes, it raced | No: a deadline of 60 s instead of 10 s hid a slow takeover. It now requires one within 9 s |
| `scans.test.js` | Yes, it left a mayday open | Yes, no assertion changed |
| `test/independent` | Yes, `--safety` dropped two safety rules | Stricter |
