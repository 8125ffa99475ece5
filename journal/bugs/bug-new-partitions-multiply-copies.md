# Partitions multiplied the copies

**Found by** the core tester, a model.

**How it showed.** Each partition that separated two partners doubled their copies, and they stayed for as long as the recipient was away.

**Cause.** Both partners repair. Each tells the other of its new pair only once, during the partition.

**Fix.** A copy remembers up to four partners that it replaced for their silence. The drone asks each of them about one copy every 2 s, and about the rest once it answers. If it answers from another
confirmed pair, the two pair again, at the pace of a repair. The other two drones then delete their copies by the existing rule.

**Rejected.** Letting the lower pair delete its copies needs a new rule for deletion, and if only one of its drones hears of it, the other repairs again.

**Cost.** No packet changes. A merged item travels once or twice more.

**Test.** `custody.TestPairsThatAPartitionHasMadeMergeAfterIt`.

## Pairs that do not know of each other

The list of lost partners is in memory, so a hand-over during the partition lost it, and the surplus pair stayed until delivery. Passing the list on with the copy would not suffice: after a hand-over on both sides, it names only drones without a copy.

**Fix.** One bit travels with each offer, and says that the item may have another pair. A restart sets it too. About every 40 s, a primary floods the IDs of up to 32 such items. A drone that answers
becomes a lost partner of all of them, and the merge above does the rest.

**Cost.** Two kinds of datagram, and that flood in the background class for as long as such a copy waits, even if the lost partner was destroyed.

**Tests.** `custody.TestSurplusPairMergesAfterAHandOverDuringAPartition` was the known issue. `TestPairsMergeAfterAllTheirDronesHaveChanged` replaces all four drones, and also restarts them.
