# Keys closed findings, and a repeated assignment did nothing

**Found by** the tester of photos, phones, reports and the console, a model. All three remained after the fixes of bug 135.

| How it showed | Cause | Fix | Test in `test/interop/actions.test.js` |
|---|---|---|---|
| Enter in the review grid closed a confirmed survivor | The keys moved the current tile, but a clicked button kept the focus | A click or a handled key gives the focus to the grid | "opens the current tile on Enter…" |
| After a reload, the rest of a typed answer closed 2 of 3 findings | The grid took the focus whenever it appeared | It does so only when the operator opens it | "judges no finding by the rest of an answer…" |
| After a lost HTTP response and another operator's release, Assign succeeded and assigned nobody | A repeat with a text reused its idempotency key, whatever had happened since | If later actions have followed the first request, the repeat becomes a new action without the text | "assigns again after a lost response…" |

**Cost.** After a reload, the grid's keys need a click on it.
