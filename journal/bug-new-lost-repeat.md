# A lost repeat blocked the repeats of later maydays

**Found by** a tester of the latest fixes, a model.

**How it showed.** One damaged page held a stored mayday and its repeat, and their drones were out of reach. The next mayday had not reached the command post after 100 s, although the sender was beside it.

**Cause.** All repeats of a person shared one ordered stream, so the new repeat waited for the one without content.

**Fix.** A new repeat takes the first of the person's repeat streams that has no such message for its recipients. At a start, a mayday whose repeat is in such a stream gets another.
Skipping the lost repeat was rejected: the next receipt would delete it from its drones, and behind a backlog it is the only stored form of its mayday.

**What remains.** Only the sender can create a repeat. If it has lost the mayday's content as well as that of an earlier message, the mayday waits for the earlier message's drones:
`TestKnownIssueMaydayWithoutContentWaitsBehindALostMessage`. The recipient would have to show a mayday out of order without moving its cursor, which is not built.

**Cost.** A recipient can get two repeats of one mayday when the old drones return. No packet or record changes.

**Test.** `TestNoMaydayWaitsBehindARepeatWithoutContent` fails without the fix.
