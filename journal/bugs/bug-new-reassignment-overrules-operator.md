# An automatic reassignment overruled operators

**Found by** the incident log and TAK tester, a model. After an assignee's replacement, a restored or isolated post reopened a closed mayday, or took it from its later assignee.
While the assigning post was down, the replacement got nothing, and `resend` at a post listed each response twice.

**Cause.** A repeated response was a new action. [The reassignment](bug-new-replaced-assignee.md) took the next sequence number, so it beat actions that its post lacked.

**Fix.** A copy carries `action_id`, and keeps that action's identity and rank. Only the assignee's address changes, to the higher handheld ID. Every post can therefore send it.
A post that later learns of an overruling action sends a copy of that too, because its author may not have known the replacement. An update now also gives a new team member
the assignment of a text that it already has.

**Cost.** Each post's copy is a line of chat. A new team member waited for the assigning post until [a later fix](bug-new-team-member-waits.md).

**Tests.** In `console`, these failed before the change: `TestReassignmentByARestoredPostOverrulesNoLaterAction`, `TestReassignmentYieldsToAnotherPostsClosure`,
`TestReplacementGetsItsAssignmentWhileTheAssigningPostIsDown`, `TestNewTeamMemberGetsTheAssignmentOfATextThatItHas` and `TestResentResponseIsNoFurtherAction`.
