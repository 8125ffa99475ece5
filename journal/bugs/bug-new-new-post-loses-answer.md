# A new post lost the answer to an open mayday

**Found by** the fourth tester of the incident fixes, a model. A former team mate of a revoked sender answered a catch-up before a present one. The new post had the action without its text.

**Cause.** A former team mate gets actions without their texts. A text that a later snapshot added did not count as a change, so it was not saved.

**Fix.** An added text counts as a change.

**Cost.** The incident is written once more.

**Tests.** `console.TestNewPostGetsTheAnswerAfterAFormerTeamMatesStatus` failed before the change.
