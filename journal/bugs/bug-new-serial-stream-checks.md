# Restarts of a sender delayed and reordered its stored messages

**Found by** the messages tester, a model.

**How it showed.** A sender stored five texts with a restart between each two, lost its disk and stored a sixth. The returning recipient got them over 6 s, in the order 0 1 5 2 3 4.

**Cause.** Each restart begins a stream, whose [check](bug-220-lost-disks.md) started only after its predecessor had arrived. The new disk's stream waited 3 s from its own check, whatever progress the others made.

**Fix.** The streams that wait for a checked one share its query. A stream waits for an earlier one until that check has ended, and every message of the same person restarts its 3 s.

**Test.** `message.TestRestartsOfASenderNeitherDelayNorReorderItsStoredMessages` fails without the fix.

**Cost.** A query names more streams, and there are fewer queries.
