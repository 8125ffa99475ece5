# The assignee of an urgent photo lacks the photo

**Found by** the fourth clients tester, a model, from the code. The assignee gets the sender, the position and the words "Urgent photo in the chat", but no photo.

**Cause.** The incident log keeps neither the photo nor its attachment, so a post has nothing to send with the assignment.

**Not fixed.** There was no time for an attempt. The post would have to keep the photo beyond its inbox, and store the attachment again for the assignee.

**Test.** `console.TestKnownIssueAssigneeLacksAnUrgentPhoto` shows it.
