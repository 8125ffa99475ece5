# A lost receipt blocked the messages between the persons of one handheld

**Found by** the second messages tester, a model. Without coverage, the owner's urgent text had not reached a paired phone after 40 s.

**Cause.** A team text had lost its local receipt, so every finished message before it counted as a gap in the local stream. Only a copy search closed a gap, and that needs coverage.

**Fix.** A gap that the handheld's own inbox has passed is none. Any other local gap is skipped after 10 s, unless a record names a stored message in it that the inbox lacks.

**Test.** `TestLostLocalReceiptDoesNotBlockLocalMessagesWithoutCoverage` fails without the fix.

**Cost.** The [known issue of a message that no record names](bug-new-displaced-message.md) now also applies to the sender's own handheld, if its inbox had not taken that message.
