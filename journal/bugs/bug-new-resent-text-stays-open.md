# A resent urgent text stayed open on a rescuer's replacement

**Found by** the fixer of [a related bug](bug-new-resend-reopens-text.md), a model. The post closed the text, and the replacement still listed it as new.

**Cause.** The copy has an ID of its own, and a post's responses name only the original.

**Fix.** The sender's log stores the copy's ID. It sends the replacement both IDs with the actions, and does so again after each action. The replacement then has both IDs in one incident.
A field for the original's ID in the envelope was rejected, because the replacement would still lack a closure from before its enrollment.

**Cost.** Each action takes one internal message for each copy. If the sender is lost between the copy and the first such message, the copy stays open (`console.TestKnownIssueResentTextStaysOpenIfItsSenderIsLost`).

**Tests.** In `console`, `TestResentTextIsClosedOnARescuersReplacement` and `TestResentTextFollowsTheStatusOfItsOriginal` failed before the change.

**Why it stays.** Only the sender knows which message a copy repeats, and the copy's ID exists only once it is sent, so a loss between the two messages cannot be excluded. The remedy is a field in the copy's envelope, which is a change of the message protocol and the stored records. It was not attempted. The error is an incident that stays open.
