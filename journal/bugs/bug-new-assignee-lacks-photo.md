# The assignee of an urgent photo lacks the photo

**Found by** the fourth clients tester, a model, from the code. The assignee gets the sender, the position and the words "Urgent photo in the chat", but no photo.

**Cause.** The incident log keeps neither the photo nor its attachment, so a post has nothing to send with the assignment.

**Not fixed.** No change was built. The post would have to keep the thumbnail beyond its inbox and in its snapshots, and store the attachment again for each new assignee. That copy may wait 10 s for the picture, so it needs a persistent queue apart from the goroutine that applies maydays.

**Test.** `console.TestKnownIssueAssigneeLacksAnUrgentPhoto` shows it.
