# An absent team mate blocked the stream to a present one

**Found by** the messages tester, a model.

**How it showed.** Team messages for an absent member exceeded the drones' quota. A present member got a stored direct message, but neither the team message after it nor anything later.

**Cause.** The team message could not be submitted, so its sender had to deliver it. The sender took that on only when it became the first of a stream by the removal of a
`queued` predecessor. Here the predecessor was `stored`.

**Fix.** A blocked message is considered again whenever it becomes the first of a stream.

**Rejected.** Letting the sender deliver every blocked message at once would bypass the drones' throttle in each burst.

**Cost.** None known.

**Test.** `message.TestTeamMessageBehindAStoredOneDoesNotWaitForAnAbsentMember`.
