# A new post merged two assigned findings

**Found by** the clients tester, a model. Two findings 100 m apart had two assignees, and one image showed both people. After a catch-up the post had one
finding, with one person's position and the other's assignee. Closing it ended both rescues.

**Cause.** Grouping depends on the order of arrival, and took no account of assignments.

**Fix.** A post splits a finding if its sightings have different assignees through actions that name no common message. Keeping the groups of a snapshot would not have
been enough, because a second post can group ordinary deliveries in the same way. An assigned finding also stays with the person to whom the assignee was sent,
even if a further image shows a more probable one elsewhere.

**Cost.** If two posts assign different sightings of one person to different rescuers, they then list that person twice, once for each rescuer.

**Test.** `console.TestPostsKeepTwoAssignmentsApartThatOneImageConnects`, which failed before the change.
