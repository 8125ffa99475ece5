# A handheld adopted a group key that was wrapped for another device

**Found by** the devices fixer, a model, by reading the [previous fix](bug-new-copied-key-table.md).

**How it showed.** In a test, a `revoke` between a refused `publish` and the deletion of the named files wrote a key table for the conflicting device again. With a copy of those files, nobody could open the maydays of the ID's real owner, and it raised no fault.

**Cause.** An entry had no integrity check, so any entry under a handheld's ID unwrapped to some secret, and the last one to arrive won.

**Fix.** Each table ends with a digest of its secret, as an entry for the unused ID 0. A handheld drops the entries that contradict it. If none remains, it sends under an earlier key and raises the fault `group_key` until `publish` issues its entry.
Tables without a digest stay valid, and are checked once any table of their epoch has one.

**Tests.** `identity.TestHandheldIgnoresAnEntryThatWasWrappedForAnotherDeviceWithItsID` and `TestKeyTableWithoutADigestIsValidUnlessADigestContradictsIt`.

**Cost.** A key bulletin, which serves up to 64 handhelds, is 17 bytes longer.
