# A cancellation that waited in a browser ended a later mayday

**Found by** the pages tester, a model. A rescuer pressed I am safe without Wi-Fi, and later sent a mayday from a second browser. When the first reconnected, both were cancelled.

**Cause.** The queued cancellation named no mayday, and the handheld ordered it by its arrival.

**Fix.** The queued cancellation holds the IDs of the maydays that the page knew. Before each attempt, the page asks the handheld for the person's active maydays, and puts the others in `except`. No clock is compared.

**Cost.** Each attempt needs one more request. A mayday that the handheld accepts between that request and the cancellation's arrival is still cancelled, and its browser says so.

**Test.** "ends only the maydays that the page knew" in `test/interop/browser-state.test.js` fails without the fix.

**Open.** A `todo` test in that file shows a mayday that overtakes the cancellation's request. A fix would send the known IDs and have the handheld compute `except`; it was not tried.
