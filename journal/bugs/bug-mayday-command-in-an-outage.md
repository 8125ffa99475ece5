# `send` gave up a mayday in a link outage, and its delayed cancellation ended a later one

**Found by** an independent test of the clients and connectors.

**How it showed.** On a link that lost every frame, `send --mayday` ended after 3 s with "no route to host". A `--cancel-mayday` that had waited for 20 s cancelled a mayday that was raised on the handheld meanwhile.

**Cause.** The command retried only timeouts, and a failed ARP query gives `EHOSTUNREACH` before the dial timeout. The cancellation named no maydays, so it ended all.

**Fix.** The errors of a link and of an unreachable name server count as an outage, and so does any socket error once an outage has begun. A first refused connection still ends the command, so that its user turns to another device.
After an outage, each attempt of a cancellation compares the outbox's maydays with the command's start, by the handheld's `Date` header and the command's monotonic clock. If one is later, it sends the earlier ones as `known_mayday_ids`.
Not retrying a cancellation was simpler, but leaves a false mayday open after every short outage.

**Tests.** `TestLinkErrorsAreAnOutage`, `TestDelayedCancellationLeavesALaterMaydayOpen`.

**A short outage.** A test of this fix cut the link for 4 s. The client's own retries hid that from the command, so the later mayday was cancelled. The comparison now follows any delay of over a second.
The test is `TestCancellationThatIsDelayedWithoutAnErrorLeavesALaterMaydayOpen`.

**Open.** A mayday within a second of the command's start, or during its last attempt, is still cancelled, as by any command. A forward step of the handheld's clock during the outage makes a mayday before that step look earlier.
