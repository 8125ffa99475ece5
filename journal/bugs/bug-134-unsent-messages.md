# A mayday, a text or a photo stayed in the browser or vanished

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

- A mayday from a closed tab was not sent by the open one.
- Behind 19 queued photos, a text and a mayday vanished at a reload.
- A photo was not sent if its conversation was left during the encoding.
- A mayday whose first request hung took 63 s.
- A draft lost its urgency at a reload, and a message whose response was lost showed twice.

## Cause

The queue was one `localStorage` value with the photos in it. A failed write was only logged, and only a load or a send started the sending.
The composer read its checkbox after an `await`, and every request had a timeout of 60 s.

## Fix

Every rendering starts the sending, so any tab does it. That alone would have made a worse bug likely: two tabs that rewrite one array lose each
other's entries. A test with two tabs writing 30 messages each showed that loss on the old code. `SavedQueue` therefore gives each entry its own key,
also for images and videos, and converts the old arrays. Web Locks were rejected, because they need HTTPS.

Photos wait in IndexedDB. An entry that the browser cannot store is sent from memory, says so, and makes the page ask before it is closed.
A message's timeout is 4 s plus its size at 8 kB/s; it doubles twice and starts again. The idempotency key makes the repeats safe. The request for
alerts after a mayday could hold up the next one for 60 s too, and now has 4 s.

The outbox does not list idempotency keys, so the page hides a new outbox entry with the text of the message that it is posting.

## Cost

Several open tabs each post the same message, which the handheld stores once. The extra requests are not measured.

## Tests

`test/interop/unsent.test.js`.
