# A reinstalled device keeps its old IP address

**Found by** the second operator's tools tester, a model. The documented remedy for `duplicate_key` is to install a new export on one device. That device kept the other's address as its
primary one, and the two rescuers had no link for up to 77% of a minute, with no fault.

**Cause.** `ip address replace` adds a second address, and nothing removed the first.

**Fix.** The installer puts an `address delete` for each earlier address before the new commands. Flushing the subnet would also remove addresses that the operator added.

**Test.** `packaging.TestInstallationKeepsRelativePathsHidesPasswordsAndRemovesTheOldAddress`. **Cost.** After a reboot, `ip` logs one harmless error for the address that is already gone.
