# Independent check of upgrades, tasks, the map and the Wi-Fi changes

A model that wrote none of those changes read each of them, and extended `test/independent`. It also made the fixes below, so those have no independent check beyond their tests.

## What is newly promised, and what checks it

| Promise | Check |
|---|---|
| Maydays and texts cross between this release and a later one, and no job or picture is lost in an upgrade | The field trial `later_release`: a raise before all devices have the release, a raise that is taken back, and a downgrade |
| An outdated device says so | Its rule `outdated-fault` |
| Open work outlasts the upgrade from 59d20f02 | `earlier_release` |
| Every handheld shows each open mayday, and no cancelled one | `mayday_burst` |
| Disk damage hides no open mayday | `damaged_incidents`, which fails at 59d20f02 |
| A post and an assignee agree on each task, also after a lost disk | `tasks` |
| A mayday that waits for its broadcast is not lost with its drone | `wifi-burst.yaml` |
| `map add` takes a whole map or names the fault | Nine files, once: damaged, truncated, empty, with mixed tile sizes, with rows counted from the north, and with an odd name. No fault |

## Wrong answers that were found

All are older than the changes, apart from the last.

| Wrong answer | Found by | State |
|---|---|---|
| A damaged mayday was hidden, a restart ended its repair for good, and a damaged finding lost sightings | Reading, and a new random operation | [Fixed](lost-maydays.md) |
| A team's mayday was hidden from a handheld's owner, if it was assigned to a phone there before the handheld heard of its own move to that team | Random history 200293 | Fixed |
| An assignee had no card, because it merged two incidents that the posts kept apart | Histories 201908 and 202243 | Fixed: an assignment holds while it decides one root |
| After a lost disk, with a slow clock and no fix, a new mayday was shown at the position of an older open one | A test for the next row | Fixed: the handheld's intent names the latest mayday |
| An assignee kept an old position | History 282 of the test with tasks | [Open](../docs/known-issues.md). I let a mayday take any position that an update had named. History 23 then showed a position from before its mayday, so I dropped that |
| A message was flagged `early` while its predecessors only waited for their sync | `bench` of an overloaded `wifi-burst.yaml`, 4 of 29,532 flags | Fixed |
| A task read **Done** after a further mayday of its person | Reading | See the results |

Three histories (200119, 201133 and 202198) failed with "another person's position". In the two that I read, a disk image was put back by hand, and its `same_person` phone continued the only other holder that the log knew. That is a [documented limit](../docs/incidents.md#after-a-lost-disk), and the oracle has no exemption for it.

**My wrong guesses.** Three first failures of the new trials were the trials' own: chat that contained maydays, an inbox that two rules read, and a client that did not retry the 503 of a stopping handheld.
My new assertion in the random histories took a closed mayday for open if it shared an open incident (202054 and 202081).
