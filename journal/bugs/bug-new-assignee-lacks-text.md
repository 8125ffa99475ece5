# An assignee lacked a part of a private text

**Found by** the third clients tester, a model. A text ended after 200 characters without a mark, and the text of a further mayday did not arrive.

**Cause.** The assignee's subject had the limit of a message to all hands. A post took any private subject that it had sent for a complete one.

**Fix.** That subject holds 6,000 bytes, and a longer text has "…" in place of its middle. A post sends an update whenever the assignee lacks a line.
The whole text was rejected: a record repeats the subject, and must still fit a catch-up's message.

**Tests.** In `console`, `TestAssigneeGetsTheWholeOfALongText`, `TestAssigneeGetsBothEndsOfAnOversizedText` and `TestAssignedPersonGetsEachFurtherPrivateText` failed before the change.

**A repeated text.** An incidents tester, a model, sent "gas is leaking", "gas is shut off" and "gas is leaking" to the posts. The assignee's text ended with the second, because repetitions were dropped.
The private texts now end with the latest one, which costs one update. `console.TestAssigneesTextEndsWithTheLatestOneAfterARepetition` failed before the change.
The tester of that fix, a model, found the same in all-hands maydays and in the incident's own text, which now end with the latest too (`console.TestAllHandsMaydayEndsWithItsLatestTextAfterARepetition`).

**A text of over 6,000 bytes** lost its middle. The post now sends the whole text to the assignee as chat, after the update so that it delays no position. A larger subject was rejected for the reason above.
This costs up to ten ordinary messages for each version of the text, and again when the assigned team changes. The card keeps its "…". `console.TestAssigneeGetsTheWholeOfAnOversizedTextInTheChat` failed before the change.
