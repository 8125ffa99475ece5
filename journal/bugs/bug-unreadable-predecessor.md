# A message that could not be opened hid its sender's later ones without a limit

**Found by** an independent test of the fix for [628](bug-628-early-without-a-loss.md), on real processes. A second copy of the mission directory enrolled a handheld
while the first revoked another, so the new one lacked the latest group key. The post's urgent order to it was still hidden after 90 s.

| Predecessor | 843f9177 | Cause | Fix |
|---|---|---|---|
| A text to all hands | `early` after 30 s, so this was a regression | The sender answered every inquiry, because it had the text, and each answer restarted the 30 s | A handheld without the latest group key does not inquire |
| A text to a team of over 128, which has the group key too | Hidden too | A drone kept announcing it, and the 30 s count only while no holder offers the predecessor | An arrival whose delivery failed for that key does not count as offered |

Both orders now arrive as `early` after 31 s. The predecessors follow once the key has come.

**Options.** Dropping the unreadable arrival does not help, because the next announcement records it again.

**Cost.** While a handheld lacks the key, a predecessor that only waits for flow control can make a message `early` again.

**Test.** `message.TestPredecessorWithoutItsGroupKeyHidesLaterMessagesOnlyForTheTimeout`. Each of its two cases failed without its fix.
