# A reinstallation left a device's address on its former interface

**Found by** an operator's tools tester, a model.

**How it showed.** After an export had changed `wlan0` to `mesh0`, both interfaces had the address. The route used the former one, so the device had no links until it rebooted.

**Cause.** The installer compared the earlier addresses with the new ones without their interfaces.

**Fix.** It compares both, and deletes the address from the former interface.

**Test.** `packaging.TestInstallationKeepsRelativePathsHidesPasswordsAndRemovesTheOldAddress` has this case too, and fails without the fix. **Cost.** None.
