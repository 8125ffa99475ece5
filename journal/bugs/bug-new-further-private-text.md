# An assignee missed a private mayday that followed one to all hands

**Found by** the third tester of the incident fixes, a model. The post had a warning of a gas leak, and the assignee had only the first text, also after a new assignment.

**Cause.** One mayday to all hands made the whole incident count as having no private text.

**Fix.** A post compares the assignee's subject with the shared one. Private texts come first, because a subject ends after 200 characters of text.
The assignee's handheld now keeps a private subject in a mayday that all its persons see, so it shows that subject only to the assignee.
The first version disclosed the text in another way: a new post got the subject from the assignee, and repeated it to all hands. A repeat now quotes only its own maydays.

**Cost.** The updates of such an incident go to the assignee instead of all hands.

**Tests.** `console.TestAssigneeGetsAPrivateMaydayThatFollowsOneToAllHands` and `TestOtherPersonsOfTheAssigneesHandheldReadNoPrivateSubject` failed before the change. `TestPostRepeatsNoPrivateSubjectThatItGotFromTheAssignee` failed with the first version.
