# `resend` reopened an urgent text, and duplicated a mayday

**Found by** the incident log and TAK tester, a model. A text that was resent to a team mate's replacement became new on its sender, and a catch-up reopened it at the post.
A replacement's inbox had a resent mayday twice.

**Cause.** Since the fix of bug 210, the sender added the copy's ID to its incident, although no post could name it. `resend` and the log's repeat of a mayday used unrelated keys.

**Fix.** The sender ignores a copy that went to no post, and a catch-up adds no copy to a closed text. Both copies of a mayday have a key for the original and the replacement, and each looks for the other.

**Cost.** None was measured. The copy of a text stayed open in the replacement's own log until [a later fix](bug-new-resent-text-stays-open.md).

**Tests.** `console.TestResendToATeamMateChangesNoStatus` and `api.TestResendReturnsTheAutomaticCopyOfAMayday` fail without the fix.
