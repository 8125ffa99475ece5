# A post with a full disk forgot its assignments and closures

**Found by** the fourth operator tester, a model. A post assigned one mayday and closed another while its disk was full, sent over 64 further responses, and restarted. Both maydays were new again there.

**Cause.** The log takes its own messages from the outbox, and works from memory while its writes fail. A full outbox deletes delivered messages, without waiting for the log.

**Fix.** Each response also goes to its own post, whose inbox does wait for the log. The log now applies that copy of a response, mayday, report or marker if the outbox has deleted the message. At a start it reads the whole inbox before the outbox.
Making the outbox wait was rejected: the retained messages would use up the reserve that a full disk keeps for new maydays and responses.

**Cost.** An own message that reaches the inbox before the log has applied it takes one more lookup.

**Test.** `console.TestPostKeepsTheResponsesThatItsFullOutboxHasDeleted` failed before the change.

**Not fixed.** A message that went only to others has no such copy (`console.TestKnownIssueFullSenderForgetsItsDirectedMayday`), and the inbox cannot tell an own urgent text from an automatic notice. The sender's log then lacks them, but the recipients' logs do not.
