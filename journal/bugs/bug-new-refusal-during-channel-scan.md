# A rolled-back handheld refused a finished job while it scanned the channels

**Found by** `test/independent/record` on Wi-Fi: one job was `succeeded`, and `refused` after its handheld's disk was rolled back. That transcript is lost, so I cannot prove that it had this cause.

**Cause.** A restarted handheld refuses a pending job after 0.8 s if its disk shows that no drone got the job. On dedicated links it has asked all drones by then. On Wi-Fi it is still scanning the channels,
so it refused without having asked, although the tombstones were in reach. That broke the promise, and was not the documented exception. An image shows a job as never sent if it was submitted during a handover.

**Fix.** Nothing is decided until 1.5 s after the search for a drone, which lasts at most 8 s. Meanwhile the job reads `pending` and `recovering`, and `overdue` after its deadline.
An outcome that the recovery decides itself (`refused` with `restarted`, or `unknown`) also had `late: false` whatever the time.

**Tests.** `simulator.TestRolledBackJobThatWasNeverSentAdoptsItsOutcomeOnWiFi` fails without the fix, and so does `job.TestRefusalAfterARestartIsLateOnlyAfterTheDeadline`.

**Cost.** On Wi-Fi, a job that was pending at a crash is refused 1.5 s after the first link, or after 9.5 s without coverage. A tombstone that takes over 1.5 s counts as out of reach.
That margin is small. In 192 simulated rollbacks among 20 moving drones without load, on three profiles, every job got its first outcome. Most tombstones took under 0.2 s, but three took 1.1 to 1.5 s.
A longer wait would break P4's 2 s for a refusal.
