# Urgent texts kept ordinary messages off a ferry

**Found by** the third core tester, a model.

**How it showed.** With 1,250 handhelds switched off, 75 urgent texts to all hands filled a ferry, which then left another person's text behind.

**Cause.** Urgent copies could exceed the capacity that contained the reserves for light senders and for recipients behind a partition.

**Fix.** Urgent and ordinary copies have 32 MiB each, with the same reserves.

**Cost.** A ferry may use 64 MiB instead of 48, and one heavy sender's urgent copies get 24 MiB instead of 40. A ferry copy has one more byte.

**Test.** `message.TestAllHandsMessagesForAbsentHandheldsLeaveAFerryCapacityForOthers` now also loads a message of the other priority, which fails without the fix.
