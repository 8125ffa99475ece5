# A marker edit for one rescuer reached a post

**Found by** the fourth tester of the incident fixes, a model. A marker went to the posts and a named rescuer, and an edit to that rescuer alone. After the sender's revocation, the post had the edit.

**Cause.** An earlier fix added `for_posts`, which made the marker public on the rescuer's handheld. A marker has the audiences of all its edits.

**First attempt.** That fix was undone for markers. A named rescuer then withheld such a marker from a new post again, and the sender's own answer still had the edit, because a log kept only the latest one.

**Fix.** A log keeps an earlier edit until every person of a post who got it has a later one. An answer treats each kept edit as a marker with its own author and audience, so markers have `for_posts` again.
The same mistake was in deletions: a deletion to all hands passed on the text of the private edit before it. An answer now has no content for a deleted marker.

**Cost.** A marker's record can hold one more edit for the posts as a group and for each named person of a post. A new post lists a deleted marker under its UID.
It shows a marker as open if the deletion went only to rescuers, as the other posts do.

**Tests.** In `console`, `TestNamedRescuerPassesOnNoPrivateMarkerEdit` failed before the first attempt. `TestCatchUpGivesAPostTheLatestMarkerEditThatWentToIt`, `TestSharedMarkerEditThatArrivesAfterAPrivateOneIsPassedOn`,
`TestSendersCatchUpAnswerHasNoPrivateEditOfASharedMarker` and `TestNamedRescuerPassesOnAMarkerThatAlsoWentToThePosts` failed before the fix.
