# A CASEVAC request had no alarm, pin or banner

**Found by** an independent test of the connectors, with a TAK device and both pages in Chromium.

**How it showed.** The post's inbox had the request with `urgent: true`. Neither page played a sound, and it was only a row in the console's list.

**Cause.** The overview pinned only the kind `message`, and the rescuer page took its urgent banners from the chat, which has no markers.

**Fix.** The overview pins a CASEVAC request among the urgent messages, and the alerts have it in `casevacs`. A marker takes no acknowledgement, so the pin lasts until the request has a task or is deleted.
It returns if that task is released before it is done, or if the request changes after it was done. The banner lasts until it is opened.
TAK repeats a marker every minute, so the chime and the banner go by the marker's ID and remarks. The console also chimes whenever the pin returns.
They first went by the ID alone, and a [check of this fix](../check-of-page-and-telemetry-fixes.md) found that further casualties after "done" were pinned in silence. The position is no part of the key, because a request without one follows its sender.

**Options.** The message's `urgent` flag was rejected as the criterion, because a hazard needs no task and could never leave the top. An acknowledgement of markers would need a new kind of event.

**Cost.** While a CASEVAC request is open, each overview and each listing of alerts folds the markers' tasks. That was not timed.

**Test.** `test/interop/casevac.test.js`.

**Open.** The shift report lists the request under "Hazards and markers". A move of a pinned request sounds no further chime.
Only the posts and the assignee know a task, so other rescuers' pages show a finished request as open until its sender deletes it.
