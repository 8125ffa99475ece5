# Bug 126: a device lacks the group key, or a revoked device keeps it

**Found by** two operator's tools testers, both models. The first wrote six scripts. The second found the case of a walking rescuer, while this fix was being written.

**How it showed.** A mayday read `stored`, every `/healthz` was 200, and a team-mate under the same drones never got it, nor any later message of that sender.
In the reverse case, a revoked handheld could unwrap the newest group key.

## Three causes

| Cause | Fix | Test |
|---|---|---|
| A handheld held only its own 64th of the key table, from its export or from a drone. It sealed under the new key wherever it went, but could not pass the others' entries on | Every device stores and offers the whole table, and an export has all of it | `identity.TestExportCarriesTheGroupKeyOfEveryRecipient`, `bulletin.TestHandheldBringsTheGroupKeyOfItsRecipientsToDronesThatLackIt` |
| Commands on `mission/` overlapped, and each counted the epoch from the files that it had read | `UseRegistry` holds a lock on the directory | `identity.TestOverlappingCommandsSeeEachOthersChanges` |
| A restored `mission/` counted epochs and revisions from old files, and `publish` only pushed | `publish` first imports the handheld's bulletins. It and `export` then wrap the key for every member that lacks an entry | `identity.TestRestoredDirectory…`, `TestRestoredMissionDirectoryCatchesUpWhenItPublishes` |

A handheld that sees a later table without an entry of its own now has the fault `group_key` (`bulletin.TestHandheldWithoutTheLatestGroupKeyHasAFault`).

The epoch is the number of revoked handhelds. A table of epoch *n* excludes *n* handhelds, so if the union of two copies also has *n*, that table excludes them all.
If the union has more, `CompleteGroupKey` starts a later epoch. No table of a diverged copy can therefore stay the newest while it covers a revoked device.

## Options and wrong guesses

- The suggested fix was to export the whole table. That passes the scripts, but a rescuer who walks into a partition has the same problem with no export at all.
- Sealing under an older key until the table is complete would need the older tables too, and would let a revoked device read on.
- [The first design](../key-rotation.md) withheld the table from handhelds, because every drone in range would push it in the urgent class. The handheld's own
  bulletin is still urgent, and the rest now follows in the bulk class. A handheld that leaves all informed drones within those seconds still carries only a part.
- I first wanted `publish` to sign a losing `move` again. It cannot know which of two moves the operator made last, so it lists the differences and exits with an error.
- Importing a clashing enrollment would revoke the working device with that ID. `publish` refuses before it sends anything.

## Cost

By arithmetic, each revocation sends 48 KB more to each of 2,500 handhelds, and each export grows by as much. This was not timed. Packets keep their version.
`publish` needs a handheld of this release, for `GET …/bulletins`. `TestGroupKeyRotates…` now expects a handheld to store two key bulletins instead of one.

## What a second tester broke

The second operator's tools tester, a model, found five faults in this fix.

| Fault | Fix |
|---|---|
| After a restore, the operator enrolled a device under a used ID, revoked another, and deleted the files that `publish` named. The revocation's key table still had an entry for the deleted device, so the real owner of that ID adopted a wrong key, with no fault | The authority signs each table again and leaves out any that differs. A handheld cannot check its entry, and I had trusted any entry with the right ID |
| A conflicting enrollment that had been revoked again passed the check, and its revocation locked out the real owner of the ID | The check covers revoked enrollments, and names every unpublished change of that ID |
| `swarmnet members \| less` held the directory's lock, so `revoke` waited without a message | Output is written after the lock is released |
| `publish` failed on a handheld of the previous release, which cannot list its bulletins | It warns and publishes, because a revocation must not wait for an upgrade |
| A handheld that returned after one revocation and 2,500 enrollments got its key, and so a mayday, after 42 s | Revocations and their key tables go before the newest bulletins |

The tests are `bulletin.TestRevocationAndItsGroupKeyOvertakeABacklogOfLaterBulletins`, `identity.TestRemedyForAConflictingEnrollmentLeavesTheSwarmsDeviceUnchanged`, `TestUnreadListOfMembersBlocksNoRevocation` and `cli.TestPublishReachesAHandheldOfAnEarlierRelease`.
