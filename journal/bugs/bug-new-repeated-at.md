# An incident no longer had `repeated_at`

**Found by** the second tester of the operator's tools, a model, who compared the API with that of f086509.

**Cause.** The fix of [bug 118](bug-118-order-of-maydays.md) no longer needed the field to order maydays, and removed it although the last release documents it.

**Fix.** Each mayday keeps the time of the repeat that brought it, and the incident gives the latest. An upgrade keeps the stored value. That costs one timestamp for each such mayday.

**Test.** `console.TestIncidentHasTheTimeOfTheRepeatThatBroughtItsMayday` failed before the change.
