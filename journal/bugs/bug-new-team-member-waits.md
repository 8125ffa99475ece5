# A new team member waited for the assigning post

**Found by** the fixer of [a related bug](bug-new-reassignment-overrules-operator.md), a model. While the post that had assigned a team was down, a rescuer who joined that team got nothing.

**Cause.** Only the assigning post knew, from its outbox, which members had the assignment.

**Fix.** A response has a digest of the assigned team's members, and any post that knows other members sends a copy. A list of the members was rejected, since a large team's would not fit a message to all hands.
A copy or an update with another digest marks the action as reassigned, so [the corrections for a replacement](bug-new-outdated-reassignment.md) apply to it. The post that knows the member passes on an end that another post sent without knowing it.
An assigned team without members now raises the fault of a revoked assignee.

**Cost.** Each post's copy is a line of chat. A post also sends one copy after a restart if a member has left, and one for an assignment from an earlier release.

**Tests.** In `console`, `TestNewTeamMemberGetsItsAssignmentWhileTheAssigningPostIsDown`, `TestNewTeamMemberLearnsWhatAnOutdatedPostMissed` and `TestAssignedTeamWithoutMembersIsAFault` failed before the change.
