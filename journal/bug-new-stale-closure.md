# A catch-up closed a reopened mayday

**Found by** the tester of the incident fixes, a model. A restored post took a closure from a former team mate of the revoked sender, who had missed the reopening.

**Cause.** [An earlier fix](bug-new-ends-of-absent-authors.md) made a post accept any handheld's word for such an end. Responses to a mayday also did not reach former team mates.

**Fix.** That trust is undone, except for markers. Sending more responses would not make it safe, since any handheld can be out of reach during a reopening.
A post also sends former team mates the status of an incident that it closes or reopens, without the answers and the position.

**Cost.** A restored post without another post again keeps its own ended incidents and those of revoked handhelds open. The two tests `console.TestKnownIssueOnlyPostKeeps…` show that.
Each closure or reopening takes one internal message for each former team mate that its response does not reach.

**Tests.** The three tests of `console/reopening_test.go` failed before the change.
