# Bug 103: the repeat of a long mayday blocked its stream

**Found by** the messages tester, a model. A recipient with a backlog got no repeat of a mayday whose text had 12,000 `<` characters, nor of the next mayday.

**Cause.** The repeat was built by decoding the body and encoding it again. HTML escapes made it 72 KB, which no datagram can carry.

**Fix.** `service.setFields` appends `repeat_of` to the original bytes, so a repeat grows only by that field. It has no known cost.

**Test.** `api.TestRepeatOfAMaydayIsNotEncodedAgain`, which failed with the function of f086509.
