# Old and new devices form two networks in an upgrade

**Found by** the reviewer who listed the known bugs, a model, from the manual.

**Cause.** A device ignores packets of any other version. Version 5 changed the beacons, the traffic classes and the job protocol's reports, grants and offers.

**Fix.** From packet version 7 on, [everything that a mayday or a text needs is frozen](../versions.md), and the other formats follow the mission's version.

**What stays.** The upgrade from packet version 5 or earlier still forms two networks. An upgraded drone would have to run both versions of the link, routing, custody and message protocols, and keep custody across them.
Accepting the old version number alone would misread the changed fields. Nothing is lost meanwhile, and [the manual's order](../../docs/deployment.md#upgrades) keeps the time short.

**Tests.** In `cmd/swarmnet`, `TestRollingUpgradeToALaterReleaseUnderLoad` upgrades seven processes to a build with other formats. `TestReleaseFromBeforeTheFreezeAndThisOneIgnoreEachOther` runs
f8f3d34d beside this release: they form no link, and a waiting mayday arrives once its drones are upgraded.
