# Other people's urgent texts used up a full disk's reserve for maydays

**Found by** the third operator's tools tester, a model.

**How it showed.** A post with a full disk and an unacknowledged inbox was sent 1.4 MB of urgent texts. Its own mayday then got the status 429, and an incoming one stayed `stored`.

**Cause.** All urgent writes shared one reserve.

**Fix.** Received messages cannot take the last quarter of the urgent reserve, so other devices cannot stop a handheld from sending a mayday.

An incoming mayday still shared the rest with urgent texts. Envelopes now mark maydays, and other received messages leave them a further quarter. A mayday's predecessors may not use that quarter, since
a few senders would exhaust it; the recipient [repeats the mayday](bug-new-lost-repeat.md) instead. The store refuses a batch as a whole, so the maydays of a refused batch are written again at once, alone.

**Rejected.** A share for each sender would only move the limit to more senders, and would refuse one sender's mayday while the reserve still has space.

**Tests.** `message.TestUrgentTextsOfOthersLeaveAFullDiskSpaceForItsOwnMayday`, `TestUrgentTextsLeaveAFullDiskSpaceForAnIncomingMayday`, `TestFullDiskRepeatsAMaydayBehindUrgentTextsThatDoNotFit` and
`TestMaydayIsNotRefusedTogetherWithAnUrgentText` fail without the fixes. The first two used to send an urgent text as their mayday, and now send a real one.

**Cost.** A full disk takes 256 KiB less of incoming urgent texts. Maydays themselves can still fill their 128 KiB.

**A handheld's own urgent texts** could still take the whole reserve, as an independent test of the disk fixes showed, and then keep out both a received and an own mayday. They now stop at five eighths.
Half, as for received texts, would let other devices keep a post with a full disk from answering a mayday. `message.TestOwnUrgentTextsLeaveAFullDiskSpaceForMaydays` fails without the fix. A full disk takes 192 KiB less of own texts and responses.
