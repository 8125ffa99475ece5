# The last TAK chat before a restart lost its "delivered" mark

**Found by** an independent test of the clients and connectors.

**How it showed.** After a kill 0.2 s after the message was queued, it was delivered, and the device got no mark.

**Cause.** The mark names the message's ID, so it was saved only after the message's sync, and then lazily.

**Fix.** The mark is first saved with the message's idempotency key, before the message, whose sync makes it durable. A start resolves that key. A sync of its own after the message would only narrow the window, and double the syncs.

**Tests.** `TestDeliveredMarkOutlastsTheLossOfEachWriteAfterItsMessage`.

**Open.** A chat that arrives before the gateway's first read of its marks has only the later write, so that a stalled disk delays no emergency.
