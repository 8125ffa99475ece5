# All-hands messages starved a handheld's stream checks

**Found by** the second messages tester, a model. After 40 urgent all-hands texts, an incoming text waited for 66 s.

**Cause.** A node has one flood token per second. Each all-hands message tried for it every 0.4 s, and the check every 1.5 s.

**Fix.** After a refused query, all-hands messages other than maydays flood nothing until a query is sent, or for 2.4 s (up to 5.4 s on slow links). The copy search benefits too.

**Test.** `TestAllHandsMessagesLeaveAFloodForTheStreamCheck` fails without the fix. **Cost.** Those floods are later. Their unicasts still start after 2 s.
