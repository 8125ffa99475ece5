# A lost repeat blocked the repeats of later maydays

**Found by** a tester of the latest fixes, a model.

**How it showed.** One damaged page held a stored mayday and its repeat, and their drones were out of reach. The next mayday had not reached the command post after 100 s, although the sender was beside it.

**Cause.** All repeats of a person shared one ordered stream, so the new repeat waited for the one without content.

**Fix.** A new repeat takes the first of the person's repeat streams that has no such message for its recipients. At a start, a mayday whose repeat is in such a stream gets another.
Skipping the lost repeat was rejected: the next receipt would delete it from its drones, and behind a backlog it is the only stored form of its mayday.

**Cost.** A recipient can get two repeats of one mayday when the old drones return. No packet or record changes.

**Test.** `TestNoMaydayWaitsBehindARepeatWithoutContent` fails without the fix.

## A mayday that its sender cannot repeat

**Found by** the author of the fix above, a model.

**How it showed.** The sender had lost the content of a mayday and of an earlier text, whose drones were out of reach. The mayday stayed on a drone beside its recipient. No damage is needed: a sender that is switched off has the same effect.

**Cause.** Only the sender could create a repeat.

**Fix.** Envelopes and announcements mark a mayday, and the envelope's mark is authenticated. A recipient requests such a message out of order, and after 4 s adds a repeat to its own inbox.
The repeat has an ID in a stream of its own, so the mayday's stream gets neither a new cursor nor a receipt. The delay therefore decides only when an alarm is shown, and never what is deleted.

**Wrong guesses.** Giving the repeat the original's ID would hide it from a program that drops entries whose `repeat_of` it has seen. My first version let the sender's repeat follow the recipient's as a second entry, which
the independent check counts as a duplicate. A repeat with the same author, time and body as a recent one now only moves its stream's cursor.

**Cost.** One flag in envelopes and announcements, so drones can tell maydays from urgent texts. Each such repeat leaves one stream cursor on the disk. Copies that an earlier release stored have no mark.
Two maydays that reach the recipient in the wrong order, over 4 s apart, get their repeats in that order.

**Tests.** `TestRecipientRepeatsAMaydayWhoseSenderHasLostItsContent`, `TestRecipientRepeatsABlockedMaydayOnceAndSkipsNoMessage` and `TestRepeatsOfTheRecipientAndTheSenderMakeOneEntry` fail without the fix.

**The second drone hid the mayday.** The tester of the recipient's repeat, a model, found that a message's second drone announces only the first message of each stream. The recipient never requested that one,
and so never heard of the mayday behind it. That drone now announces maydays too, which costs one more summary for each. `TestRecipientRepeatsABlockedMaydayFromEitherOfItsDrones` fails without that.
