# Nobody updated an assignee after a post's replacement

**Found by** the third tester of the incident fixes, a model. A mayday went to one of two posts by name. That post assigned it and was replaced. The team then missed a move of 800 m and the cancellation.

**Cause.** The first post of the roster became responsible, although it did not have the incident.

**Fix.** A post is responsible unless an earlier one of the roster may read the incident.

**Cost.** Two posts that cannot tell that the other has the incident both send the update.

**Tests.** `console.TestReplacementOfTheOnlyAddressedPostUpdatesTheAssignee` failed before the change.
