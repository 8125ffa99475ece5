# A marker edit for one rescuer reached a post

**Found by** the fourth tester of the incident fixes, a model. A marker went to the posts and a named rescuer, and an edit to that rescuer alone. After the sender's revocation, the post had the edit.

**Cause.** An earlier fix added `for_posts`, which made the marker public on the rescuer's handheld. A marker has the audiences of all its edits.

**Fix.** That fix is undone for markers.

**Cost.** A named rescuer again withholds such a marker from a new post (`console.TestKnownIssueNamedRescuerWithholdsAMarkerFromANewPost`). The sender's own catch-up answer still has the edit, because a log keeps only the latest one (`console.TestKnownIssueSendersCatchUpAnswerHasAPrivateEditOfASharedMarker`).

**Tests.** `console.TestNamedRescuerPassesOnNoPrivateMarkerEdit` failed before the change.
