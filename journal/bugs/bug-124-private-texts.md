# Bug 124: private texts reached other people

**Found by** the incidents and clients testers and the tester of the leads, all models, in five scripts. A catch-up showed a text for one phone of a post to every post.
Responses quoted private texts to the sender's team.

**Cause.** Records were passed on without their readers. Merging a private mayday with a public one widened its readers, and a report was visible to every person
of its sender's handheld.

**Fix.** Each record has an `Audience`, and maydays or sightings with different audiences share no incident. A snapshot goes only to an addressed post or its replacement,
which restores the readers. A response quotes only texts that went to all hands.

**Cost.** An assignment of an incident with a private text takes a second message, to the assignee alone.

**Tests.** `console.TestPrivateTextsReachOnlyTheirAddresseesAndTheAssignee` and `TestReplacementPostGetsAPrivateTextForItsAddressee`.
Each test named here failed on f086509, with stubs for the functions that it lacks.
