# A GPS outage erases a rescuer's last known position

**Found by** the tester of a position fix, a model. A handheld had a fix and then none for 28 s. Its mayday without a position had none at the post or the assignee, although [incidents.md](../../docs/incidents.md) promises the last known one.

**Cause.** `publishPosition` repeats only a TAK device's expired position, with its age. Without one, the report has no position, and replaces the post's previous report.

**Still open.** I had no time for an attempt. Repeating the last fix with its age is the obvious change, but a report after a mayday then needs the [same care](bug-new-two-responsible-posts.md) as a TAK device's.

**Test.** `service.TestKnownIssueGPSOutageErasesTheLastKnownPosition`.
