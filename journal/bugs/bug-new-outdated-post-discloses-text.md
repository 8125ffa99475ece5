# An outdated post sent a private text to a former team member

**Found by** the tester of the incident fixes, a model. A second post got a team's assignment before the bulletin of an earlier move, and sent the text to the rescuer who had left.

**Cause.** [An earlier fix](bug-new-team-member-waits.md) took any difference in the members for a new member, although the post's own roster may be the older one.

**Fix.** Another post's copy omits the private text. The responsible post can be outdated too, for example after a restore. A response therefore has the number of team changes that its post knew, and a post with fewer
withholds the updates of a private text. That number alone was not trusted for every post, because bulletins can arrive in any order.
After a restart, the assigning post no longer takes the recipients of its response for those of the text.

**Cost.** While the assigning post is down, a new member has the assignment and the position, but not the text (`console.TestKnownIssueNewTeamMemberWaitsForAPrivateText`).
The responsible post still addresses the team as it knows it, so a rescuer whose move has not reached that post counts as a member.

**Tests.** `console.TestOutdatedPostSendsNoPrivateTextToAFormerMember` failed before the change. `TestNewTeamMemberGetsThePrivateTextWhenTheAssigningPostReturns` covers the restart.

**Why the wait stays.** The attempt to let any post send the text is what caused this disclosure. Another post cannot tell a new member from a former one whose move it has missed. The number of team changes does not settle that, because two posts can know different changes. Assigning the team again at another post sends the text.
