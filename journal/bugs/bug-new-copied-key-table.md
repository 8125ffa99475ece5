# The remedy for a conflicting enrollment left a wrong key table on disk

**Found by** the devices tester, a model.

**How it showed.** After a restore, the operator enrolled a device under a used ID, revoked another, deleted the files that `publish` named, and copied the rest to a drone. The ID's real owner then neither sent nor received maydays.

**Cause.** The revocation's file held a key table with an entry for the deleted device. `publish` dropped that table only from memory.

**Fix.** When `publish` refuses, it issues the tables for the members that remain after the remedy, including the swarm's, and removes all other tables from the files. That also removes the table of a deleted revocation, whose key the next revoked handheld would have held.

**Test.** `identity.TestRemedyForAConflictingEnrollmentLeavesTheSwarmsDeviceUnchanged` now checks the files too.

**Cost.** A refused `publish` changes files in `mission/bulletins/`.
