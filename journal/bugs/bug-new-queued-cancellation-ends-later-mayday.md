# A cancellation that waited in a browser ended a later mayday

**Found by** the pages tester, a model. A rescuer pressed I am safe without Wi-Fi, and later sent a mayday from a second browser. When the first reconnected, both were cancelled.

**Cause.** The queued cancellation named no mayday, and the handheld ordered it by its arrival.

**First fix.** Before each attempt, the page asked the handheld for the person's active maydays, and put those that it had not known in `except`.
A mayday that arrived between the two requests was still cancelled, and a cancellation needed `/alerts` to answer.

**Fix.** The request has the IDs that the page knew in `known_mayday_ids`. The handheld computes `except` in the step of its event loop that numbers the cancellation.
It takes the open maydays from the incident log, and adds those that the log has not applied. A retry gets the `except` of the first request. No clock is compared.

**Cost.** The request has a new optional field. It waits up to 2 s for the incident log. My first version answered 503 while that was loading, which would have held the page's next mayday too.
Without the log, the handheld knows the maydays of this run, but only the latest of each earlier run. An unknown mayday before that one is then cancelled.

**Tests.** In `test/interop/browser-state.test.js`, "keeps a mayday that overtakes a cancellation's request" and "cancels a mayday while the page's requests for alerts fail"
fail with the first fix. `api.TestCancellationExceptsAMaydayThatWaitsForTheDisk` fails if only the log is asked, and `api.TestCancellationNeedsNoIncidentLog` with the 503.

## Without the log, an unknown mayday was still cancelled

The model that wrote the fix listed that cost. It also applied while a loaded log had not yet read the outbox.

**Fix.** Until the log has applied the messages of the earlier runs, a new request gets the status 503 with the code `maydays_unknown`. The page does not repeat that code, so a later mayday leaves.
It shows "Not sent" with **Retry**, and drops that notice once the handheld accepts a later mayday. The retry of an accepted request still gets its first answer.
Storing all open IDs beside the log was rejected: after a lost disk, only the log has the maydays that a post returned.

**Cost.** While the log cannot load, **I am safe** fails, and the mayday stays open until a post closes it. A request without `known_mayday_ids` still cancels (`api.TestCancellationWithoutKnownMaydayIDsNeedsNoIncidentLog`).

**Tests.** `api.TestCancellationWithoutTheIncidentLogEndsNoUnknownMayday` fails without the fix. It replaces `TestCancellationNeedsNoIncidentLog`, which required the acceptance.
"sends and shows a mayday that waited behind a refused cancellation" covers the page.

## A cancellation excepted the mayday of its own browser

A tester of these fixes, a model, let a second tab send the waiting mayday while the first showed the confirmation. That tab then had neither the queue's entry nor the accepted ID, so the mayday stayed open.

**Fix.** The browser saves the accepted IDs of its latest 100 maydays before it deletes their entries. A cancellation includes them, and translates its queued IDs when it is posted.

**Cost.** Up to 8 KB of the browser's storage.

**Test.** "cancels a mayday that another tab has sent while the confirmation was open" fails without the fix.

## A cancellation that waited through a restart needed a manual retry

A tester of these fixes, a model, confirmed **I am safe** while the handheld was down. With 5,000 findings and 1 ms per disk read, the log needed more than 2 s to load.
The request got `maydays_unknown`, and the mayday stayed open until the rescuer pressed **Retry**.

**Fix.** The page repeats the refused request with the same key, 1 s after each failure and at most 60 times. It does so outside the queue of maydays, so a later mayday does not wait in that queue. It can still wait for a connection, as the next section shows.
That mayday ends the retries, and an attempt that is still running cannot cancel it, because `known_mayday_ids` does not have it.

**Cost.** The banner says "Not sent" during the retries. After a reload or the last retry, the rescuer must still press **Retry**.

**Tests.** "repeats a cancellation until the incident log has loaded" and "neither delays nor ends a mayday with the retry of an earlier cancellation" fail without the fix.
"sends and shows a mayday that waited behind a refused cancellation" now keeps refusing the second cancellation's key, so that only **Retry** can pass it.

## The retries of several tabs delayed a later mayday

**Found by** a tester of the retries, a model. With three to five tabs, a later mayday was accepted after 0.4 to 1.7 s in 8 of 9 runs. With one or two tabs, and before the retries, it needed at most 0.1 s.
No mayday was lost or ended. This is a regression of b7e8837a, whose message wrongly says that a later mayday does not wait for the retries.

**Cause.** Every tab runs `retryCancellation`, and the handheld holds each attempt for up to 2 s. Together with the long polls, the attempts take the browser's six connections, and `suspendUploads` does not abort them.

**Fix.** Maydays have [their own pool of connections](bug-new-second-tab-blocks-mayday.md#videos-and-a-frozen-tab-delayed-a-mayday), which the retries do not use.

**Test.** "sends a mayday while six tabs repeat a refused cancellation" in `test/interop/connections.test.js` fails without the fix. Its proxy holds the retries and answers long polls at once, so that only the retries take connections. Without the fix, it passes with five tabs.
A first version kept the long polls, and passed with three tabs, which had only two long polls running. It failed with four, but the end of a long poll could have let it pass by chance.
