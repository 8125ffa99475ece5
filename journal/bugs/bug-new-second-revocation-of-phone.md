# The second revocation of an assigned phone was silent

**Found by** the tester of the incident fixes, a model. The phone was paired again, as the first notice advises, and revoked again. The post was not told.

**Cause.** The notice had one idempotency key for each action, and the log remembered that it had sent it.

**Fix.** The key includes the time of the revoked pairing, and the log checks its phones' assignments again after each change of the roster.

**Cost.** None was measured.

**Tests.** `api.TestPostIsToldWhenAnAssignedPhoneIsUnpaired` now revokes twice, and timed out before the change.
