# Check of the fixes for `send`, `--watch`, zooms, restores and TAK's dismissals

An independent test read the fixes after d6548b79, and tried them on real processes with a mock camera, autopilot and TAK device. The eleven scripts that had shown those bugs now pass, as does the random TAK load.

## What broke

Each repeated, passed without its trigger, and is fixed.

| Find | Caused by the fix | Journal |
|---|---|---|
| After a restore, a new scan in a withdrawn batch sent no report | Yes | [Restore](bugs/bug-withdrawal-across-a-restore.md) |
| TAK's last news of a reopened finding was its dismissal | Yes | [TAK](bugs/bug-tak-misses-dismissal.md) |
| A person in the corner of a photo before a zoom lay outside the uncertainty | Yes | [Zoom](bugs/bug-video-zoom-before-its-report.md) |
| A cancellation that an outage of 4 s delayed ended a later mayday | No | [`send`](bugs/bug-mayday-command-in-an-outage.md) |
| A `--watch` that ran through a restore reported a withdrawn image again. It still does without a post in reach | No | [Restore](bugs/bug-withdrawal-across-a-restore.md) |
| `--watch` exited with 0 beside a file of its last second | No | [`--watch`](bugs/bug-watch-exit-and-corrections.md) |
| A camera's doubted images stayed unscanned | No | [Camera](bugs/bug-camera-doubted-images.md) |

## What held

- A cancellation with a phone's token after an outage of 20 s, and Ctrl-C of `--watch` while its handheld is paused.
- A stream that zooms between 1x and 4x all the time, beside a drone and a post of the sixth release: the person lay within the uncertainty, and no drone was excluded.
- 1,200 dismissals with a TAK device connected. It got those of all 88 findings that it had had, and so did a new connection.
- Two stalled videos beside a third, which was scanned after 17 s. An enrolled handheld found a listed gateway.
- A post whose own urgent texts had filled its disk took, sent and cancelled maydays. It took 57 texts instead of 87. The earlier build passed too, so this run does not show that the fix was needed.

## Changed tests

| Test | Verdict |
|---|---|
| Three helpers in `watch_fault_test.go`, and `TestWatchReplacesASidecarThatNoJobHasUsed` | Right and stricter. They interrupt a video, and expected the exit code 0 that was the bug. They now require 4 and the directory's name |
| `watchUntil` | It was weaker than needed, because it accepted any unfinished file without a line. It now accepts only a copy of another file |
| `TestKnownIssueStalledVideoDelays…` | The replacement is sound: the lease lasts until the other video has its jobs, and the stalled one is scanned afterwards. The old test asked for no delay at all, and each stalled video still costs the others 8 s |

## Leads

- With two stalled videos, the fault `camera_video` was absent for about a second between them.
- A restored handheld compares only the number of detections with a withdrawn report, so new weights that find another person in that image would send none (read).
- A reopened finding reaches TAK only if it is the best of its batch (read).
- If the post was paused within a second of the withdrawal and the restore, the catch-up ended without it, and it came about 19 s later. The post had probably not written it yet.
- Not run: a stopped video of a phone, and a long list of silent peers on a narrow link.
