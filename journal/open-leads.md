# Open bugs' causes, and leads that were not tried

[Known issues](../docs/known-issues.md) describes each open bug, and its test has the steps. The "Open" part of each file in [bugs/](bugs) has its cause, and what a fix left.
This page has the leads; those of the tests of fixes are at the end of the files `check-of-*.md`. Paths are under `internal/`.

## Leads

Unless a line says otherwise, these come from reading the code of 843f9177, and were not reproduced. Later fixes may have removed some.

**From an independent test of the core**

- After a post's replacement, a handheld that knows only the revocation omits the new post from a mayday to all hands and from a report. If the sender is lost, only the log's repair brings them.
- The background check does not restore `0.watermark`. After its removal, a truncated log may raise no fault.
- One `action-in-answer` violation after damage to a post's data file was not examined.
- Not run: key changes on emulated Wi-Fi, ferries on real processes or without GPS, and clock steps or team moves under load.

**From an independent test of the clients and connectors**

- A damaged frame that shows a person twice still gives a second finding, and a stream's damaged frames keep their narrow uncertainty. Both follow from a [reproduced cause](bugs/bug-camera-leads.md#damaged-frames).
- `submit` names a live stream's gaps only at its end, and an urgent video waits for a decoder in the order of arrival.
- Nothing scans a doubted result with detections again, although it may lack people, nor a camera's doubted frame.
- After a stall, frames with an uncertainty of 79 m and a real error of 47 m still marked `weak` ground, and one person became 2 or 3 findings.
- An acknowledged finding of 25% that a sighting of 99% joins stays acknowledged, and sounds no chime.
- The shift report and the CSV export list an expired TAK marker like a current one, and the task of a reopened finding had lost its instruction (seen once).
- A later [check of these fixes](check-of-client-and-camera-fixes.md#leads) has further leads.
- Not run: phones over HTTPS, the packages for ATAK and WinTAK, mission downloads, the API's connection limits, `withdraw` beside a running `submit`, and a camera's `jobs?state=`.

**From an independent test of the operator's tools**

- A new post's task that arrives by repair before the roster has that post may be stored, and dropped for good by the fold.
- A video that is uploaded while a backup reads the files is missing from it, although its jobs are in the snapshot.
- The first backup that the deployment guide asks for precedes the templates, so exports after its restore have the default configuration and no maps.
- Assigning 500 urgent messages of one sender took 190 s on a loaded host, and got slower with each.
- Not run: slow disks during a backup, missions of hours, `swarmnet-radios@` with cards, the udev rule, and an enrollment that spreads only between handhelds.

**From a third test of the core, at d6548b79**

[Four of its leads](bugs/bug-leads-of-the-core-test.md) were traced. These were seen on a host with a load of 50 to 150, or in the simulator.

- A job with a deadline of 30 s was still `pending` after 2.3 s, once, on Wi-Fi with Europe's channels and disk faults.
- In the simulator on Wi-Fi, three jobs with a deadline of 10 s were neither accepted nor refused, and two of 326 scenarios failed over 1% of the admitted jobs that no fault hit. One of 42 ferry scenarios timed out.
- Not run: revocations on the Wi-Fi model, the kernel's failure reports, ferries on real processes, and damaged files under load.

**From a third test of the operator's tools, at d6548b79**

- `resend MESSAGE` of a cancelled mayday puts "MAYDAY" into the replacement's inbox without its cancellation. It has the label, and the incident stays cancelled. Seen once.
- `enroll handheld North` is accepted without a warning beside a team `north`, whose name then addresses that person.
- A rebuild after disk damage may hide new maydays, as one after an upgrade did. One trial did not start a rebuild.
- A replacement's catch-up can end by its timeout while a long import of the backup still runs, and adopted events keep the lost disk's `InboxCursor`. That was only read.
- Not run: maps, uploaded videos across an upgrade, TAK, a restore of `mission/`, and missions of hours.

**From writing the known issues' tests**

- The closure of a finding did not reach, within 30 s, a rescuer of another team whom its report had named as a recipient. That was seen in process, and not examined.

**From the work on overload**

- Handhelds of a crowd [fail to join a drone](bugs/bug-624-crowd.md#open) for up to 19 s.
- Recovery seed 13188 [relapses a minute after it has recovered](recovery-search.md), which may be another stable state.
- No independent test has tried the kernel's failure reports. A busy host [checks only a fifth of its scans](bugs/bug-673-processor-time.md).
- Nobody has timed the revocation of a drone at the peak load. The [unreachable handheld](large-after-the-overload-fixes.md) was traced and fixed in the simulator, but `large.yaml` has not run on real processes since.
- The field trials `long_stalls` and `short_stalls` [failed on a loaded host](bugs/bug-681-weakened-tests.md#row-24), and were not run on an idle one. `simulate --seed 5131` once reordered messages after an image was put back by hand.
- A picture had one copy 5 s after a drone was lost, in Wi-Fi seed 457010 of 843f9177. That seed now passes, and its cause was never found.

## Weak tests

An audit of 843f9177 found these. [Bug 681](bugs/bug-681-weakened-tests.md) has those that were restored.

| Test | Weakness | What it may hide |
|---|---|---|
| Wi-Fi trials | `go test` runs 7 seeds, and about 1 in 300 fails. Four failing seeds were removed from `simulations.txt` | Late copies, and backlogs on Europe's channels |
| `.ci/run` | It runs 19 of 67 field trials, and the upgrade tests skip without Git history | Regressions in upgrades and stalls |

## Tests that failed now and then

| Test | Seen | Tried |
|---|---|---|
| `console.TestRandomHistoriesConverge` | A stored withdrawn finding differed from the fold once, and seed 2561 shows two assignees as one | [Five other differences from the fold are fixed](flaky-tests.md#stored-incidents-that-differed-from-the-fold). A seed now repeats its history |
