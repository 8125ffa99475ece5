# Partitions multiplied the copies

**Found by** the core tester, a model.

**How it showed.** Each partition that separated two partners doubled their copies, and they stayed for as long as the recipient was away.

**Cause.** Both partners repair. Each tells the other of its new pair only once, during the partition.

**Fix.** A copy remembers up to four partners that it replaced for their silence. The drone asks each of them about one copy every 2 s, and about the rest once it answers. If it answers from another
confirmed pair, the two pair again, at the pace of a repair. The other two drones then delete their copies by the existing rule.

**Rejected.** Letting the lower pair delete its copies needs a new rule for deletion, and if only one of its drones hears of it, the other repairs again.

**Cost.** No packet changes. A merged item travels once or twice more. The list is in memory, so the surplus pair stays until delivery if a former partner hands over during the partition
(`custody.TestKnownIssueSurplusPairStaysAfterAHandOverDuringAPartition`). The same was expected after a restart of both, but the pairs merged in a test of that.

**Test.** `custody.TestPairsThatAPartitionHasMadeMergeAfterIt`.
