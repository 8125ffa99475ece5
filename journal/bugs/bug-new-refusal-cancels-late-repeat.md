# One earlier refusal cancelled a mayday's late repeat

**Found by** the third core tester, a model.

**How it showed.** A drone refused a mayday for lack of a partner. It then took it, but its partners did not. The mayday stayed `queued` without a repeat, and was lost with its sender.

**Cause.** Timeouts counted as a stall only while the message had no explanation, and the refusal's explanation stayed.

**Fix.** The sender counts the timeouts by themselves. No cost is known.

**Test.** `message.TestEarlierRefusalDoesNotCancelTheRepeatOfAnUnansweredMayday` fails without the fix.
