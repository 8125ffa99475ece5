# Three independent tests at d6548b79

Three models that had not written the code tested the core, the clients and the operator's tools for 35 to 50 minutes each, on real processes. The host had a load of 50 to 150, so no time limit was judged.
Each find repeated, and passed without its trigger.

| Part | Finds | Of rank 1 | Regressions against 843f9177 | Fixed |
|---|---|---|---|---|
| Core | 6 | 4 | 2 | 5. A job that was never sent is [still refused after 9.5 s](bugs/bug-635-neither-accepted-nor-refused.md) on Wi-Fi after a restart without coverage |
| Clients and connectors | 16 | 6 | 0 | 16, several with a remainder among the [known issues](../docs/known-issues.md) |
| Operator's tools | 8 | 5 | 2 | 7. The sixth release ignores a replacement's cancellation |

Rank 1 is lost data, a missed mayday or survivor, a hang or a leak. Two of the four regressions came from the key broadcast, one from the window of all-hands offers, and one from the rebuild after an upgrade.

**What held.** 13 random runs with about 37,000 messages, under revocations, restarts, partitions and both releases, had no loss, duplicate or wrong order. Neither had four rolling upgrades with about 11,000 messages and 900 jobs.
The checker of recorded histories flagged three rules in four of seven runs; [those leads](bugs/bug-leads-of-the-core-test.md) gave two fixes. 240 real images passed through `--watch` and a camera under faults.

**The tests of the fixes** found 26 further problems, of which 9 were regressions from those fixes:
[keys and imports](check-of-key-import-and-pairing-fixes.md), [flags and backlogs](check-of-flags-and-backlog-fixes.md), [clients and cameras](check-of-client-and-camera-fixes.md),
[moves and adoption](check-of-move-and-adoption-fixes.md), [jobs and the directory](check-of-job-and-directory-fixes.md), and [pages](check-of-page-and-telemetry-fixes.md).
Nobody has tested those testers' own fixes, nor the [camera's leads](bugs/bug-camera-leads.md), the [fixes from random histories](flaky-tests.md), the [core's leads](bugs/bug-leads-of-the-core-test.md) or the [small window](bugs/bug-small-window-starves-on-a-narrow-mesh.md).

**A check of our own was wrong too.** `TestRecordedFlights` failed only where the sample data lies beside the repository, and every clean clone that had run CI lacked it. A clone for CI needs that data beside it.

**The earlier bugs' scripts** ran once each near 06fa49d9, without their controls: 409 of 411 passed. One showed a regression of the installer, which is fixed, and the other [expects an answer that is a bug](replaced-scripts.md).
