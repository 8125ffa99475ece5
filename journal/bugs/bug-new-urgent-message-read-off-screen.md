# An urgent message was marked read off the screen

**Found by** the pages tester, a model. An urgent text and 12 replies arrived together in the open conversation. The text was above the screen, with no banner, chime or count.

**Cause.** One cursor marked the whole conversation read once its last message was readable.

**Fix.** An urgent message is marked read by its ID once its own card is readable, and the cursor advances only when no urgent one is left. Opening the conversation scrolls to the latest unread urgent message.

**Cost.** Each urgent message has to be brought on the screen, and the conversation's other messages count as unread until then.

**Test.** "keeps an urgent message unread until it was on the screen" in `test/interop/browser-state.test.js` fails without the fix.
