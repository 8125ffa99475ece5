# A catch-up revived closed texts and deleted markers

**Found by** the incident log and TAK tester, a model. A new post listed a revoked sender's closed text to all hands as new, and a deleted marker as active.

**Cause.** Since the fix of bug 120, other teams answer for absent authors, but they never got the closure or deletion. Those that knew of the end did not send it.

**Fix.** The closure or reopening of a text to all hands goes to all hands. The deleting handheld and the posts answer with such ended records, and the new post keeps them in any order of arrival.

**A wrong first attempt.** It also sent deletions that had gone to no post, so a new post lost an open marker. `console.TestCatchUpOmitsADeletionThatWentToNoPost` showed that.

**Cost.** All hands see that closure and its answer, and a new post lists these ended records. If no post survived, an incident that the post itself or a lost handheld had ended could still appear open.
[A later fix](bug-new-ends-of-absent-authors.md) removed that for markers.

**Tests.** `console.TestCatchUpRevivesNoClosedTextOrDeletedMarker` failed before the change.
