# Three maydays filled the drones

**Found by** the messages tester, a model.

**How it showed.** Three senders each had 27 MB queued for one absent handheld, and each sent a mayday. The drones filled to 84 of 96 MiB, and refused the jobs,
messages and maydays of everybody else for as long as that handheld stayed away.

**Cause.** A mayday makes all its predecessors urgent, and urgent items had no quota at all, not even in the last reserve for maydays.

**Fix.** A drone now counts the bytes of each stream. A stream with more than a 32nd of the space left for urgent items gets no reserve, and exceeds the ordinary quotas only up
to 11/16 of the capacity. A repeat has a stream of its own, so it still gets the reserve. The rule also bounds a flood of messages that are urgent themselves.
The limit on the open deliveries of all-hands messages had the same flaw, and now leaves each sender at most as many urgent ones as are left.

**Rejected.** Not escalating behind a repeat misses urgent messages that have none, such as reports. A flag for escalated messages would change two packets and miss the flood.
A lower bound than 11/16 would no longer store an urgent message behind one sender's full outbox.

**Cost.** On a drone that is over 11/16 full, an urgent message behind a long backlog stays `queued`, and its sender delivers it. Ordinary items may then have only 6 MiB left.

**Tests.** `message.TestEscalatedBacklogsOfAnAbsentRecipientLeaveCapacityForOthers` and `TestEscalatedAllHandsMessagesLeaveOpenDeliveriesForOthers`.

**A bug of the fix.** The second core tester, a model, lost a mayday behind 700 short team messages that were already stored. They made its stream long, so it had no reserve, and they were too small
for a repeat. Now only what arrived as urgent counts toward a stream's length. The same loss was possible behind refused predecessors, for a recipient that was not far behind. So a mayday that
full drones still refuse after 2 s is repeated for every other recipient that lacks it. A sender that restarts before this makes no such repeat, and its mayday reads `queued`.
The tests are `message.TestMaydayBehindStoredMessagesGetsTheReserveOfFullDrones` and `TestMaydayWhosePredecessorsTheDronesRefuseIsRepeatedForEveryRecipientThatLacksIt`.
