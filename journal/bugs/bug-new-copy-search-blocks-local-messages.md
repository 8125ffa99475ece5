# The copy search blocked messages within one handheld

**Found by** the third core tester, a model.

**How it showed.** A handheld with a damaged log restarted without coverage. Its owner's urgent text to one of its own phones had not arrived after 40 s.

**Cause.** The [search](bug-new-displaced-message.md) blocks all messages of a person, and needs coverage to end.

**Fix.** The stream to the handheld itself goes on during the search, unless it has a gap of its own or a backlog. No cost is known.

**Test.** `message.TestLocalMessagesDoNotWaitForTheCopySearch` fails without the fix.
