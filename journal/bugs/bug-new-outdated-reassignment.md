# An outdated post gave a replacement an ended assignment or an old position

**Found by** the final tester, a model. A post that had missed a cancellation, a withdrawal or a movement reassigned the incident to its assignee's replacement, and nothing corrected that.

**Cause.** Since [every post sends the reassignment](bug-new-reassignment-overrules-operator.md), a copy may be outdated. The posts counted the update as told, although only the old assignee had it.

**Fix.** A post compares each copy with its own record, and stores that an update is due if they differ. It sends the update once its roster has the replacement.
Any post sends an end, and only the responsible one a position. That first change was not enough: the update that carries a copy's private text could arrive last
and restore the old position. It now has `subject_only`, and changes only the subject of a known assignment.

**Cost.** The replacement has the outdated assignment until the outdated post is in contact again. Each correction is a line of chat.

**Tests.** In `console`, these failed before the change: `TestReplacementLearnsOfACancellationThatAnOutdatedPostMissed`, `TestReplacementLearnsOfAWithdrawalThatAnOutdatedPostMissed`,
`TestReplacementLearnsOfAMovementThatAnOutdatedPostMissed` and `TestDelayedReassignmentOfAnOutdatedPostRestoresNoOldPosition`.
