# An urgent photo raised no alarm at the console

**Found by** a pages tester, a model. The rescuer read "URGENT, Delivered", while the console pinned nothing and showed no urgent message.

**Cause.** The console's alarms come from incidents, and only an urgent text became one.

**Fix.** An urgent photo becomes an urgent message with a fixed text that points to the chat.

**Test.** `console.TestUrgentPhotoIsAnIncident` fails without the fix. **Cost.** An operator must acknowledge each urgent photo.
