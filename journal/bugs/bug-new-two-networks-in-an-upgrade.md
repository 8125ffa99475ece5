# Old and new devices form two networks in an upgrade (open)

**Found by** the reviewer who listed the known bugs, a model, from the manual.

**Cause.** A device ignores packets of any other version. Version 5 changed the beacons, the traffic classes and the job protocol's reports, grants and offers.

**Why it stays.** An upgraded drone would have to run both versions of the link, routing, custody and message protocols, and keep custody across them. That was not attempted.
Accepting the old version number alone would misread the changed fields. Nothing is lost meanwhile, and [the manual's order](../../docs/deployment.md#upgrades) keeps the time short.

**Test.** `TestKnownIssueMaydayDoesNotCrossPacketVersions` in `cmd/swarmnet` builds the previous release from the Git history, and runs two drones of each version.
An old handheld's mayday reaches another old handheld, and not the upgraded one. With the new binary on all seven devices, the test passes.
