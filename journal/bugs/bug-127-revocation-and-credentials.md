# Bug 127: access outlives a revocation or a mission, and the installer exposes a password

**Found by** the operator's tools tester and the tester of the leads, both models. The row has three causes.

## `revoke h1` left the device called h1 in the mission

After `replace h1`, the old device has the ID `h1` and the new one has the callsign `h1`. The registry preferred the ID, revoked it again and reported success.
Preferring the callsign would be wrong too: a repeated `revoke h1` would lock out a working rescuer for good. `ResolveName` now refuses the name and gives the new ID,
and `revoke` refuses any revoked device that has a replacement. Tests: `identity.TestNameOfAReplacedDeviceAndOfItsReplacementIsRefused` and `TestRestoredMissionDirectoryCatchesUpWhenItPublishes`.

## The token and TAK packages of an old mission worked in the next

Stores carry the mission's fingerprint in their names, but `api.token` and the TAK authority did not. Renaming them would break every program that reads the documented path.
A marker file now names their mission, and a start in another mission deletes them. A directory of an earlier release has no marker, so its stores' names decide.
I first bound the credentials to the device's ID as well, but several nodes may share one data directory, and would have deleted each other's token.
Test: `field.TestCredentialsAreReplacedOnlyInAnotherMissionOrAfterDamage`.

## The installer made the configuration world-readable, and broke relative paths

It moves the configuration one level above the export. It now gives it and its backups mode 0640, and links each added file of the export beside it. Pointing the unit
into `mission/` would be simpler, but an upgrade would then ignore the edits that operators have made in `/etc/swarmnet`. The package's `postinst` corrects the mode on installed devices;
that step has not been run on a booted system. Test: `packaging.TestInstallation…`.

**Cost.** A second `revoke` of a replaced device is an error. Other users of a device can no longer read its configuration.

**A fault of the fix.** The second operator's tools tester, a model, zeroed `credentials.mission`. The start took that for another mission and deleted the intact token and TAK authority.
A file that holds no fingerprint now counts as missing, so the stores decide. `field.TestCredentialsAreReplacedOnlyInAnotherMissionOrAfterDamage` has the case.
