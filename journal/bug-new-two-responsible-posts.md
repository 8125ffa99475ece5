# Two posts overwrote each other's updates

**Found by** the fourth tester of the incident fixes, a model. A mayday went to a team with a post, and to two other posts by name. After the revocation of the assigning post and a further mayday, the assignee's briefing alternated between two positions.

**Cause.** Since an earlier fix, a post is responsible unless an earlier one of the roster may read the incident. The named post could not tell that the team's post had it.

**Fix.** A post is not responsible if its briefing comes from an earlier post of the roster.

**Cost.** A further mayday to the later post alone does not move the assignee (`console.TestKnownIssueAssigneeMissesAMoveThatOnlyAnotherPostReceived`). The tester's control showed that a mayday which starts a second incident at the responsible post does not either (`console.TestKnownIssueAssigneeMissesAMoveInAMaydayWithOtherRecipients`).

**Tests.** `console.TestPostDoesNotOverwriteTheUpdateOfAnEarlierPost` failed before the change.
