# A team's answer omitted the outsider who had asked

**Found by** the pages tester, a model. The post asked a team, 1,010 other texts followed, and an answer after a reload read Delivered but did not go to the post.

**Cause.** The guests came only from the latest 1,000 loaded texts of all conversations.

**Fix.** The browser saves who last wrote to each team. For a browser that never had the message, an open team conversation also loads the history of the 12 hours that count.

**Cost.** A team's conversation loads more history. If the browser has no message of the team at all, it looks back 12 hours from the newest message of any conversation.

**Test.** "answers a team's guest whose message is behind 1,000 others" in `test/interop/browser-state.test.js` fails without the fix.

## An answer before the history had loaded

The first fix left that answer without the guest. It now goes at once to the team and the known guests, and its content stays in the browser's storage until the history has loaded.
Each further guest then gets a copy, whose idempotency key is the same in every tab.

| Rejected option | Reason |
|---|---|
| The answer waits for the history | An unreadable inbox entry would block an urgent message to the team |
| The handheld adds the guests | Each message would wait for a scan of 12 hours of the inbox |

**Cost.** The copy is a direct message, so the guest sees it outside the team's conversation. It is sent only while a page of that browser is open.

**Test.** The end of the same test fails without the copies. It replaces a `todo` assertion, which required the guest in the first request although the history never loaded.

## The first fix delayed alarms

The fourth clients tester, a model, opened a team's conversation behind 80,000 texts on a slow phone. The page loaded them all, sorted them at each rendering, and showed maydays up to 10 s late.

**Fix.** The handheld scans its inbox, and `…/inbox/senders` returns one entry for each sender. The page loads no history to find guests. The copies above wait for that answer.

**Cost.** The API has a new operation. A page with a long history requests it once for each team, which reads up to 24 hours of the inbox outside the event loop.

**Test.** The same test requires that at most one page of texts is loaded, and fails with the first fix.

## A later answer overtook a copy

A tester of these fixes, a model, had the guest write again while a copy was pending. The next answer then went to the guest at once, ahead of that copy.
An answer now becomes a pending copy too for each guest that an earlier pending one lacks. Sending the earlier copy at once was rejected: a guest who had not yet written would take it as the answer.

**Cost.** That guest's answers wait until the handheld has listed the senders. A message in the guest's own conversation does not wait, and can arrive before a copy.

**Test.** "sends a guest no answer ahead of the copy of an earlier one" fails without the fix.

## The copy of a refused answer was sent

A tester of these fixes, a model, discarded an answer that the handheld had refused, and the guest still got its copy.
A copy now waits until the handheld has accepted its message, and is discarded with it. The copy of a refused message holds back no later one.

**Test.** "sends a guest the copy of a refused answer only after its retry" fails without the fix.

A tester's random script then showed that a second tab could mark a photo as "Not sent" which the first had just sent, and so hold back its copy.
It saw the file's deletion before that of the entry. A missing file now counts only after 2 s, for which later chat waits.
"does not refuse a photo whose file another tab has deleted before its entry" fails without that.

## Open: the copy depends on the browser

The copy is sent only while a page of that browser is open, and a message in the guest's own conversation can overtake it. Two `todo` tests in `test/interop/browser-state.test.js` show both.
Until the senders are listed, the page cannot know whether a direct message's recipient is a guest. Holding that message would block an urgent one behind an unreadable inbox entry,
and sending the copy first would give a team's text to someone who is no guest. A fix needs a durable queue of copies in the handheld, which was not tried.
