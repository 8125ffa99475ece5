# A stale directory delayed urgent texts after a partition

**Found by** a tester who followed up earlier leads, a model.

**How it showed.** During a partition the recipients' anchor stopped, and they moved to another drone. With 2,000 directory records, urgent texts
that were sent 3 s after the partition had healed took up to 15.6 s. With 9 records they took under 0.1 s.

**Cause.** A change of anchor is announced once, so the other partition missed it. The fast rotation starts only for a neighbor that has fewer records.
The slow one carries six records per beacon.

**The fix in b0267f3, which was undone.** A drone that gains a link to a drone that was unreachable replays its directory in the spare room of its beacons, latest change first.
The receiver announces what is news to it, as it does any change. The replay has five passes that each start at the latest change, and the last has all records.
The format and the size limit of a beacon are unchanged.

**Why it was undone.** Its tester, a model, found a second cause. Drones that briefly hear a handheld in a partition later declare it absent. When they return, that newer record overwrites the valid one,
and a drone with a still newer record does not announce it in reply. The replay spread such records at once: all 72 urgent texts waited 1.6 to 14.6 s, against 25 of 48 without it.
The [second fix](#the-second-fix) restores the replay and removes that cause.

**Test.** `route.TestAnchorChangesCrossAHealedPartition`: a plain heal, a heal between restarted drones, lost beacons, and a link that breaks again. All four failed before the fix.
On real processes with 2,000 records, four heals gave delays of 4.6, 7.6, 0.4 and 5.0 s before the fix, and under 0.1 s after it (one run each).

**Cost.** `routing-study` with seed 21, before and after. The largest control share of a link did not change in any of them.

| Scenario | Control per drone (B/s) | Loss |
|---|---|---|
| `partition` | 4,494, then 4,589 | 0.25%, then 0.20% |
| `sparse` | 4,515, then 4,564 | 0.86%, then 0.62% |
| `storm` | 5,407, then 5,471 | 0.09%, then 0.07% |
| `scenarios/large.yaml`, the first 4 s | 15,764 in both | 0.22% in both |

**Wrong guesses.**

- The first version put its passes back to back. The short ones then shared one beacon, and a loss of 350 ms defeated it. Each pass now starts in a new beacon.
- Every link of a booting swarm also joins two partitions. A directory with no change older than 1 s is therefore not replayed.

**Not built.** A fast rotation on every drone whose set of reachable drones grows would cost the whole swarm its directory for each drone that returns, and would send
the changed records in no useful order. A replay of only the changes since the route was lost would fail after a restart, or if the link broke during the replay.

**What remains.** The replay is not acknowledged, so a record whose copies are all lost waits for the slow rotation. While a neighbor lacks over 1% of the records,
the fast rotation fills the beacons and the replay waits.

## The second fix

The network fixer, a model, restored the replay and added three rules. `route.TestOutdatedAbsencesOfAReturningDroneAreCorrected` fails without any one of them.

| Rule | Without it |
|---|---|
| A drone announces its record when a neighbor announces an older, different one | The outdated absence stays until the rotation |
| If two ages are within 300 ms, the usable record wins and takes the later time | Each hop adds 100 ms of age, so each of two neighbors can take its own record for the newer one. `TestNeighborsAgreeOnAnAbsenceWhateverTheAgesOfTheirRecords` also checks that the corrections end |
| A change is repeated in the spare room of the next beacon | One lost beacon left five of eight drones with outdated absences for 6 s |

I first blamed that last case on the order of the ages. A dump of the records showed the lost beacon.

None of this applies to a directory of up to 24 records, except the rule on close ages. Its rotation takes at most four beacons. I added that limit after
`simulator.TestMessagesCrossAPartitionWithoutGPS` had failed with 1,998 ferried copies instead of 1,611, against a bound of 1,674. Leaving out the replay or the correction gave the same count.
That count depends on chance: without the fix, eight other seeds gave 885 to 3,201, and the fix changed few of them.

On real processes with 90 records, an urgent text that was sent at the heal took 1.0 to 1.9 s before and 0.4 to 0.7 s after, in four heals each. The run with 2,000 records was not repeated.

**Cost.** `routing-study -seed 21 -duration 20s`, before and after. The largest control share of a link in `partition` and `storm` rose from 1.28 to 1.33%.

| Scenario | Control per drone (B/s) | Loss |
|---|---|---|
| `partition` | 4,494, then 4,750 | 0.25%, then 0.21% |
| `sparse` | 4,515, then 4,650 | 0.86%, then 0.91% |
| `storm` | 5,407, then 5,870 | 0.09%, then 0.08% |

**What remains.** An outdated absence lasts for its round trip to a drone with a newer record, at one beacon per hop. If both announcements are lost on the only path, the record waits for the rotation.

## One repeat was too few

The test above failed after an unrelated change had shifted its random numbers. It had passed by the luck of its seed. These are its failures on seeds 1 to 60:

| Beacons that repeat a change | 1 | 2 | 3 (chosen) | 6 |
|---|---|---|---|---|
| Seeds with an outdated record after 5 s | 23 | 8 | 4 | 3 |

The repeats use only a beacon's spare room. The remaining seeds were not diagnosed; they delay a message, and lose none.
