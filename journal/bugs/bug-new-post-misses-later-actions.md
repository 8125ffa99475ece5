# A new or surviving post missed later changes

**Found by** the incident log and TAK tester, a model. A new post never listed a finding that was reopened after its catch-up, and kept one open that an isolated post had closed.
Nobody told an assignee of a withdrawal between a post's loss and its revocation.

**Cause.** A catch-up omits closed incidents, and a response's recipients are fixed at sending. A post checked its duty to an assignee only when the record changed.

**Fix.** The reopening post and the sender send a reopened record to the other posts. After each action, a sender also sends its record to the posts that its message did not address.
That work is stored with the log. A post checks its assignments after each change of the roster.

**Cost.** Each such action takes one snapshot per later post. A revoked sender passes nothing on, which [a later fix](bug-new-ends-of-absent-authors.md) covers.

**Tests.** In `console`, `TestNewPostGetsAReopenedFinding`, `TestNewPostGetsTheClosureOfAPostThatDidNotKnowIt` and `TestSurvivingPostAnnouncesAWithdrawalFromBeforeTheRevocation` failed before the change.
