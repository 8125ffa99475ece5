# Posts disagree on a mayday beside a reopened one

**Found by** the incidents fixer, a model, in seed 505 of `TestRandomHistoriesConvergeWithRecoveries` with 24 operations. It needs no recovery.

**How it showed.** A post reopened a person's first mayday while a second was open, and closed it again after a third. The second stayed open at that post, and was closed at the other.

**Cause.** A further mayday joins the open incident that changed last, which depends on whether the reopening has arrived. A closure also covers the earlier maydays of the incident that has a named one.

**Not fixed.** No change was built, since each option has a worse case.

| Rejected option | Reason |
|---|---|
| Join the incident with the latest mayday | The assignee of the reopened one would get no further text or position |
| Let a closure end all earlier maydays of the person | It would close an incident that the operator has left open |

**Test.** `console.TestKnownIssuePostsDisagreeOnAMaydayBesideAReopenedOne` shows it.
