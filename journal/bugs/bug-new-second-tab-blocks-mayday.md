# The uploads of two tabs blocked maydays

**Found by** the pages tester, a model. With three 8 MiB images on a 4 Mbit/s link and an idle second tab, maydays took 40 s in both directions.

**Cause.** Every tab uploaded the same three entries of the shared queue, which took all six of the browser's HTTP/1.1 connections.

**Fix.** A lease in localStorage lets one tab upload. A tab that loses it aborts its uploads. The idempotency keys make an overlap harmless. Web Locks and HTTP/2 were rejected, because neither exists over plain HTTP.

**Cost.** If the uploading tab crashes or is frozen, a visible tab takes over after 10 s, and a hidden one after 150 s. Every tab still sends the first waiting chat photo, on one connection each.

**Test.** "uploads images from one tab at a time" in `test/interop/browser-state.test.js` fails without the fix.

## A frozen tab kept its connections

The fourth clients tester, a model, paused the uploading tab's scripts. Its requests continued, the other tab started three more, and maydays waited 29 s.
A tab that takes over an expired lease now uploads one image at a time, until the images that the old holder may be sending are done.
That change showed that a closing tab could take the lease again after releasing it, which it no longer does.

**Cost.** After a tab's crash, three images are uploaded in turn instead of together.

**Test.** "uploads one image at a time while the requests of a frozen tab may be running" in the same file fails without the fix.

## Videos took further connections

The same tester read that videos are outside the lease, so two videos, three images and the inbox's poll could take all six connections.
Each waiting video of any tab now replaces one of the three parallel images, down to one. "leaves connections free while two tabs upload videos" fails without that.
Images that have already started are not aborted, and a chat photo still takes a connection for the time of its upload.

## Chat photos took the last connections

The model that wrote the previous fix listed this gap. Three images, the same photo from two tabs and the inbox's poll make six.

**Fix.** Every tab posts a waiting mayday or cancellation. It now aborts its own uploads of photos and images first, and repeats them with the same keys once that attempt has ended.
My first version suspended them until the mayday was accepted, so a mayday that kept failing stopped them all. A test of an unpaired phone showed that.
Putting photos under the lease was rejected: all chat would wait up to 150 s behind a frozen tab's photo.

**Cost.** An interrupted upload starts from its beginning, and texts wait behind an interrupted photo. Videos and the requests of a frozen tab are not aborted.

**Test.** "suspends the photos and images of every tab while the request of a mayday is running" fails without the fix.
The change to single attempts had removed its check that uploads stay stopped, which an attempt's timeout of 4 s could now break. The test disables that timeout and has the check again.
It fails if uploads do not wait for `uploadSuspension`.

## Videos and a frozen tab delayed a mayday

A model measured the cost above in Chromium, behind a proxy that holds uploads. A frozen tab had three images and a video in progress, and the other tab had a video and the inbox's poll.
That tab's mayday reached the handheld after 15 s, and after 0.2 s if the first tab was not frozen (one run each). With a sixth upload in place of the poll, I expect it to wait until an upload ends.

**Cause.** Every earlier fix counted connections, but no page can abort a frozen tab's requests, and each new kind of request broke the count.

| Option | Verdict |
|---|---|
| The mayday aborts its own tab's poll and video | A video would start again, and a frozen tab can still hold all six. Not built |
| HTTP/2 | It lifts the limit only over HTTPS. In a browser with one pool, a mayday would share a TCP connection with every video and wait behind its buffered bytes, which is the common case. The server also measures a job's arrival time for each connection. Not built |
| `credentials: "omit"` | Chosen. The Fetch standard keys its connection pool by credentials, so such a request has six connections of its own, also over plain HTTP. The token is a header, and is still sent |

Only maydays, their cancellations, and the reload of the alerts that the next mayday waits for use that pool. Each tab has one such request at a time, and a frozen tab's ends when the handheld answers it.

**Limit.** Only Chromium was measured. WebKit's `NetworkSessionCocoa::sessionWrapperForTask` gives both kinds of request the same session, so I expect no gain in Safari. The lease and the suspension of uploads therefore stay.

**Test.** "sends two maydays beside two videos and the images of a frozen tab" in `test/interop/connections.test.js` fails without the fix. It had a limit of 5 s, below the long poll's 15 s.
Now the proxy holds the poll and the pages' timeouts are disabled, so a mayday without the fix waits for ever, and a slow host cannot fail the test.
