# New-user trial and review of the interfaces

The released commit (8d4021a) was cloned into a directory with no shared data beside it and an empty home directory, and used as the
README and the docs say. The reviewer, a model, had written none of the code. The host was a 32-core AMD EPYC with a load average of
20 to 55, so the times are upper bounds.

## What was run

| Area | Commands |
|---|---|
| README | `go run ./cmd/swarmnet up` (ready within 55 s, with an empty build cache), `go test ./...` (passed in 104 s on 4 cores), `go install` and the three client commands |
| Clients | The examples of cli.md and api.md, the Go examples as a separate module, and about 70 deliberate mistakes |
| Pages | The rescuer page and the console in headless Chromium at 360 × 640, 390 × 844 and 1280 × 720, with screenshots |
| Deployment | `packaging/build.sh` (64 s), `init`, `members`, `export`, `enroll`, `revoke`, two drones and a handheld from the unpacked package on loopback, three external job kinds, `examples/namespaces.sh` (10 s) |
| Testbed, reduced | `up --load --tak`, `bench demo` on one host and as two hosts on loopback, `check`, `test/independent/check`, `simulate` with trials and scenarios, `trace import`, the prediction study with one seed |
| Files | 223 generated variants (encodings, line ends, separators, title rows, number formats) of a roster, a flight CSV, a GPX track, a `.plan`, a WPL file, an ns-2 trace, a scenario and both configuration files. The generator handles only text, so images were nine camera files plus a truncated, an empty and a misnamed one |

Skipped: full-size benches, the peers' comparison, detector training, `test/independent/record`, the prediction study on real
flights, `dpkg -i` and systemd (the host is shared and has no running systemd), the `iw` commands, the arm64 binary, and real phones.

## What failed

No generated variant was misread. The faults came from typed mistakes and from reading the code.

| Kind | Finding | Fix |
|---|---|---|
| Wrong result | After a reload, the page did not show an active mayday that 1,000 later messages had followed. At the peak's 2 messages/s per handheld that takes 8 minutes | See [History](#history) |
| Wrong result | `send h1, h2 hi` sent "h2 hi" to h1 alone | Usage error |
| Wrong result | A mayday with only a latitude appeared at longitude 0. `?allow_late` without a value meant false. `"data": null` was sent as a payload | 400 |
| Leak | A callsign `all` could be enrolled, and that name addresses all hands | Reserved names are refused |
| Misread | A roster with the column `Type` made every drone a handheld | An error names the column |
| Wrong status | A message whose recipient was revoked, and `trace FILE` without `import`, exited with 0 | 3 and 2 |
| Hang | Ctrl-C did not end `send TO -` while it read standard input | The read is abandoned |
| Lost report (from the [independent check](independent-check.md)) | A job record that the disk refused was not written again. A delayed report kept a revoked recipient and was refused until a restart | The record is synced with the submission and retried; each attempt takes the current audience |
| Wrong document | `extends: peak.yaml` failed outside `scenarios/`. A second `cp -r` of the mission directory nests it. Five operations ignored unknown parameters. The console was missing from `openapi.yaml` | `extends: peak`, `cp -rT`, 400, and contract tests for the console |
| Refusal | `--origin "-6.16, 35.75"`, as a map application copies it; `--kind Person`; `scan DIRECTORY` | Accepted |
| Unclear message | `accepts 1 arg(s), received 0`; `not an ip:port` with no line or key; `field api not found in type field.DroneConfig`; `context deadline exceeded` | Each usage error has the synopsis. Configuration files use the scenario's decoder |

Left as it is: a YAML syntax error is in the library's words ("found character that cannot start any token" for a tab). It names the
line, except on line 1.

## History

The page needed older messages, and maydays that chat cannot displace.

| Option | Verdict |
|---|---|
| `before` as a third start parameter of `GET …/inbox` | Rejected: `wait`, `gap` and `next_cursor` have no meaning backwards |
| Keep the maydays in `localStorage` | Rejected: a phone that was off never saw them |
| Load the whole inbox in the background | Rejected: 7.4 s for 99,000 messages, measured later as the worst case of **Show earlier messages** |
| An index by content type in the inbox | Not built: it costs memory on every handheld and a scan at each start |
| `GET …/inbox/history` with a type filter, 256 entries per call on the event loop | Chosen |

The cost is one scan per type at each page load. With 99,000 messages the maydays appear after 1.5 s, also a recent one, where the
chat takes 0.2 s. A mayday that arrives while the page is open does not wait for the scan. On a slow handheld the index would be the next step.

## Review

| Rule | Finding and change |
|---|---|
| Nothing hand-written that exists | The page parsed server-sent events itself. It now long-polls, as the Go client does |
| No logic twice | Two YAML decoders (now `internal/base/yamlfile`); two strict JSON decoders; the console's copies of the page's DOM and format helpers; three tests for an open job; two loops that waited for a message's sync |
| One job per file | Split: `api/exchange.go`, `cli/cli.go`, `cli/submit.go`, `console/findings.go`, `httpserver/response.go`, `service/messages.go`, and the scripts `handheld.js`, `chat.js`, `scans.js` and `style.js` |
| Dead code | An unused error callback of the page, and the exit-code wrapper in `cmd/swarmnet` |
| Text stays text | No finding: both pages create only text nodes, and the CLI and the CSV export escape |

## Times

Three runs each, against `swarmnet up`. The large inbox has 99,000 messages of 160 bytes.

| Interface | Small | Large |
|---|---|---|
| `submit` | 71 KB: 0.18 to 0.26 s | 1.4 MB: 1.3 s. 100 files: 5.4 to 5.6 s. 17 MB: refused in 0.13 to 0.19 s |
| `send --until delivered` | 60 to 108 ms | 48 KB: 109 to 118 ms |
| `inbox` | `--tail 2`: 21 to 30 ms | All: 2.3 s |
| `GET …/inbox/history` | 1,000 entries: 30 ms | One type out of all: 0.82 to 0.86 s |
| Page | **Show earlier messages**: 0.11 to 0.16 s | The same in a conversation that has none: 7.4 s (one run) |
| `scan` | 1.4 MB, with `--annotate`: 0.34 s (one run) | 100 files: 11.5 to 14.1 s, one file at a time |
| `init` (one run) | 18 devices: 53 ms | 17,700 devices: 12.4 s |
| `export` (one run) | 18 devices: 0.18 s | 2,650 devices: 14.5 s and 549 MB, because each directory has the roster |

## A later trial: phones, two command posts and the upgrade

The documents were followed with default settings in Chromium, the command line and curl, on a shared host. Most faults lay between two
features that each had a test. After the changes, all 45 tests of `test/interop` passed.

| Finding | How it showed | Change |
|---|---|---|
| Two command posts ended with different statuses; a response that overtook its mayday was dropped | Read | See [the incident log](incident-log.md#two-command-posts) |
| Revoking a phone showed its direct messages to the handheld's other phones | Read, then a failing test. "An unpaired callsign goes to everybody" was applied when reading, not on arrival | The revocation keeps the inbox cursor. Messages after it still go to everybody, since their sender is told "delivered" |
| A phone without a fix sent its handheld's position as "your position" | Read. That is the case of a rescuer in a shaft | The mayday is marked, and recipients prefer the phone's last known position. Sending none was rejected: TAK and other teams would have had nothing |
| `Job.GetScan` returned true with no detections for a document | The previous release's command printed "scanned, nobody found" for one, by the same rule as the Go example | It returns false. The old command cannot be mended, so this is an upgrade step |
| A PDF showed "holder d1 with standby d2: predicted finish" | Scanned on the page. The test looked for "standby :", the exact earlier text | The placement is folded; the test looks for the word |
| "Scans on time, last minute: no scans" after 43 scans | The console was opened after them | It names the period that it has observed |
| The console's CSV escaped a formula only at the start of a cell | Read: the scan table had a stricter copy of the rule | One function |

**Field mode from another host** (`test/interop/field-mode.js`) needed no change: both QR codes decoded by zbar, the
certificate installed in Chromium's NSS database, then GPS, wake lock, the service worker, a revocation, and the battery of a mock
autopilot in the console. No physical phone was used.

**The upgrade** ran twice, in different orders, on four drones and four handhelds. Each had its own overlay root and network namespace, got
the package through dpkg, and kept the previous release's configuration. The old package was the new one's layout with the old binary and
configuration files. systemd did not run: the unit's user, empty capability set, `NoNewPrivileges`, read-only root and private `/tmp` were
set with `setpriv` and mounts, and `RestrictAddressFamilies` and the kernel protections were not applied. The scan process and the HTTPS and TAK files worked.

| Open during the upgrade | Outcome |
|---|---|
| A mayday and messages for a handheld that was switched off | Delivered once, in order |
| A message and a late job on a handheld without coverage | Delivered; scanned and reported once |
| A late job accepted by two old drones, its handheld then upgraded | Ran again on the new drones; one result and one report |
| A message in each direction between the versions | Stored, and delivered only when both ends were upgraded |
| An idempotency key of the old release | The same job |
| Installing the old package again | It refuses the store, and says why |

The previous release's configuration keys, flags, scenario files and Go examples are all still accepted. Of 50 variants of a device list,
30 gave the same mission, 8 were refused with their cause, and 12 differed as intended. No variant of two flight tables was misread.

**Left alone.** The 13 real camera files, which show no person, gave 10 false alarms in 5 files with the weights of that hour: buildings,
cars, a valve and a bird. On a 360 × 700 screen the scan view's controls and filters take over a third of the height. An assignee
who is overruled by a concurrent action on a survivor report learns of it only with the next action.

## A third trial: video, the package and two upgrades

A model followed the documents on a shared host with a load average of 25 to 75. It had written the video upload, and none of the rest.

| Area | What was run |
|---|---|
| README | `up`, `go install` and the three client commands, in a fresh clone |
| Package | `packaging/build.sh` (98 s), `dpkg -i` over both earlier packages, `swarmnet-install` with `DESTDIR`, `examples/namespaces.sh`, and `dpkg --purge` |
| Deployment | `init`, templates and `export`; three drones and three handhelds in network namespaces with their exported addresses; a camera directory; `--watch` across a kill; `enroll`, `move`, `replace`, `publish` and `resend` |
| Earlier clients | The curl examples of b029730's api.md, its Go examples (compiled only), and both earlier commands against new handhelds |
| Pages | Both, in Chromium at 390 and 1,440 pixels, with 1,606 open findings |
| Testbed, reduced | `bench demo`, `check`, `simulate` with trials and scenarios, `trace import` |

Not run: systemd, the arm64 binary, the `iw` commands, TAK clients, detector training and runs on several hosts.

**The upgrades** from ac29d00 and from b029730 each had four drones and four handhelds on loopback, and followed the changelog's order. Two jobs were running on the old drones, one with
a deadline and one with `allow_late`. A mayday, a report and four messages waited for a handheld that was off, and one message went each way between the versions. Both jobs succeeded, and each message
arrived once and in order. An old idempotency key and an old inbox cursor still worked, as did `enroll`, `export` and `move` in the old mission directory.

| Finding | Cause and change |
|---|---|
| A replacement command post got 21 of 39 messages of open incidents, and never the rest, in three of four runs | The service copied the roster once a second. A handheld that got the new post's request within that second took it for a rescuer's and ignored it. The roster is now refreshed before a delivery. Two further runs had all 39 within 15 s |
| A command post that is the only handheld never caught up on the cameras | Its request to all hands was refused for having no recipient, and the cameras are asked only after it. It now sends the request to itself. The test had passed when the drones happened to deliver a report again |
| `inbox --save-photos` saved a 4 KB thumbnail in place of a large photo | It was not adapted to attachments, and its test used a small photo |
| A copy of a built-in scenario failed on `extends: peak.yaml` | The first trial had corrected only the document. The built-in file is now used if there is no such neighbor |
| `up` stored uploaded videos in the working directory | They now lie beside the nodes' disks |
| A finished video's card stayed above all later scans | It is listed by its time |
| Ctrl-C printed `context canceled` | It prints `interrupted` |
| deployment.md gave `dpkg -i` without a file, and the start without systemd left the data in `/var/lib/swarmnet` | Rewritten |
| Converting an inbox of format 1 logged "disk read failed" | Reads failed until a background conversion had ended. The inbox is now converted at the start |
| Combined sightings showed "Probability 100%" | The pages and TAK show at most 99% |

**Left alone.** A replacement post may group nearby sightings differently (13 findings for 14).
