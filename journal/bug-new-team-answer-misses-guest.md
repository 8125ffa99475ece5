# A team's answer omitted the outsider who had asked

**Found by** the pages tester, a model. The post asked a team, 1,010 other texts followed, and an answer after a reload read Delivered but did not go to the post.

**Cause.** The guests came only from the latest 1,000 loaded texts of all conversations.

**Fix.** The browser saves who last wrote to each team. For a browser that never had the message, an open team conversation also loads the history of the 12 hours that count.

**Cost.** A team's conversation loads more history. In a browser that never had the guest's message, an answer omits the guest until that history has loaded. If it has no message of the team at all, it looks back 12 hours from the newest message of any conversation.

**Test.** "answers a team's guest whose message is behind 1,000 others" in `test/interop/browser-state.test.js` fails without the fix.

**Open.** A `todo` test in that file shows an answer sent before the history has loaded. A fix would have the handheld add the guests, or make the answer wait for the history; neither was tried.
