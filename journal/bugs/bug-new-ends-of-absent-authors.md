# A post got an absent author's incidents, but not their ends

**Found by** the incident log and TAK tester and the fixer of its finds, both models. A restored post kept its deleted markers and a revoked handheld's ended incidents open.
A new post listed a marker that a lost handheld had deleted, and missed an isolated post's closure of a revoked handheld's finding.

**Cause.** Every handheld passed on the open incidents of an author who cannot answer, but only that author passed on their ends.

**Fix.** Whoever answers for an absent author also answers with the ends. They travel as a record without content, which the post keeps for messages that have not arrived, so the order of the answers does not matter.

| End | Passed on by | Accepted |
|---|---|---|
| A marker's deletion by an absent handheld | Its recipients; about 32 of them if it went to all hands | Always, since any handheld may delete any marker |
| A closure, cancellation or withdrawal | Another post, in every answer. It also forwards a later action of a third post | Always |

Writing the rule down showed a further bug: an operator's catch-up deleted a marker at the post that its author had deleted only for a team. A deletion now goes only to the posts that it addressed.

**Cost.** At first a post also accepted these ends from any handheld after an operator's request. That [closed a live mayday](bug-new-stale-closure.md), and was undone.
A post's answer has one small record for each ended incident of a revoked handheld, and the asking post keeps one for each such message. An end that reached only lost devices cannot be recovered.

**Tests.** In `console`, two former known issues pass with their assertions unchanged: `TestCatchUpRevivesNoMarkerWhoseDeletingHandheldIsLost` and
`TestNewPostGetsADelayedClosureOfARevokedSendersFinding`. The first six tests of `absent_author_test.go` also failed before the change.
