# Large closures hid a new mayday from the console

**Found by** an independent test of the operator's tools.

**How it showed.** After its upgrade, a post with 12,000 closed findings listed a delivered mayday 17 s late, and with 30,000 after 90 s. That was a regression, because the first start folds every event again.
Closing a batch of 12,000 findings hid a mayday for 13 s, and for 7 s at 843f9177.

**Cause.** Closures and maydays shared one queue, and a batch was 256 events, although one closure names 500 findings.

**Fix.** An event costs more with each name, also in its stored key, so a large closure is a batch of its own. Before each batch, the log folds the maydays and urgent messages that are further back (`incident/emergency.go`).
Making closures bulk was rejected, because a request waits for its own closure through the urgent queue.

**Test.** `console.TestMaydayOvertakesABacklogOfLargeClosures`.

That left 4.1 s, because each listing waits 2 s for the log to be current. Once one has timed out, the others wait only 0.2 s until the backlog ends. Both cases now take 2.0 s, at a host load of 70.

**Open.** The first listing of a backlog still waits 2 s, and a response to the mayday waits for the operator's own running closure.
