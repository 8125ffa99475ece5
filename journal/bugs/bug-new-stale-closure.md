# A catch-up closed a reopened mayday

**Found by** the tester of the incident fixes, a model. A restored post took a closure from a former team mate of the revoked sender, who had missed the reopening.

**Cause.** [An earlier fix](bug-new-ends-of-absent-authors.md) made a post accept any handheld's word for such an end. Responses to a mayday also did not reach former team mates.

**Fix.** That trust is undone, except for markers. Sending more responses would not make it safe, since any handheld can be out of reach during a reopening.
A post also sends former team mates the status of an incident that it closes or reopens, without the answers and the position.

**Cost.** A restored post without another post again keeps its own ended incidents and those of revoked handhelds open. The two tests `console.TestKnownIssueOnlyPostKeeps…` show that.
Each closure or reopening takes one internal message for each former team mate that its response does not reach.

**Tests.** The three tests of `console/reopening_test.go` failed before the change.

**Why it stays.** The surviving handhelds have the same messages in two histories: one in which the closure stands, and one in which the lost disk reopened the incident while they were out of reach. Any rule that closes it in the first closes a live incident in the second.
That argument does not cover a revoked sender's cancellation or withdrawal, which is final. Accepting those from a third party would let any handheld end another's mayday, since a snapshot has no signature of the author.
