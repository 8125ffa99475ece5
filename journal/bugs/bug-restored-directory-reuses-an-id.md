# A restored mission directory gives a spare's ID to another device

**Found by** an independent test of the operator's tools. **This bug is open.**

**How it showed.** A spare was enrolled and installed, but never switched on or published. `mission/` was restored from an earlier backup, and Medic was enrolled. Switching the spare on revoked both, and Medic's mayday got 403.

**Cause.** The next ID follows the highest one that the directory and the swarm know, and an ID with two certificates is revoked.

**Why nothing was built.** The restored directory has the same bytes as before the spare's enrollment, and the swarm has never heard of the spare. So `enroll` has the same inputs in both histories, and only chance or time could give another ID.

| Option | Reason against it |
|---|---|
| Random IDs, or IDs from the time of day | Addresses and audiences are ranges of IDs, and a sender finds the handhelds that lack its mayday by their higher IDs |
| Skip IDs when the directory's inode has changed | Every plain copy would skip too, which can fill a subnet, and no number covers all enrollments since the backup |
| Keep the certificate that a node saw first | Nodes would disagree on who has the ID, and the spare could read Medic's private messages |
| Keep the later certificate | The frozen bulletins have no time, and the sixth release would still revoke both |

**Test.** `identity.TestKnownIssueRestoredDirectoryReusesTheIDOfASpare`.
