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

All but the last are in code that is older than the changes.

| Wrong answer | Found by | State |
|---|---|---|
| A damaged mayday was hidden, a restart ended its repair for good, and a damaged finding lost sightings | Reading, and a new random operation | [Fixed](lost-maydays.md) |
| A team's mayday was hidden from a handheld's owner, if it was assigned to a phone there before the handheld heard of its own move to that team | Random history 200293 | Fixed |
| An assignee had no card, because it merged two incidents that the posts kept apart | Histories 201908 and 202243 | Fixed: an assignment holds while it decides one root |
| After a lost disk, with a slow clock and no fix, a new mayday was shown at the position of an older open one | A test for the next row | Fixed: the handheld's intent names the latest mayday |
| An assignee kept an old position | History 282 of the test with tasks | [Open](../docs/known-issues.md). I let a mayday take any position that an update had named. History 23 then showed a position from before its mayday, so I dropped that |
| A message was flagged `early` while its predecessors only waited for their sync | `bench` of an overloaded `wifi-burst.yaml`, 4 of 29,532 flags | Fixed |
| The inbox listed the repeat of an earlier mayday after that of a later one | `earlier_release`, seed 11 | [Open](../docs/known-issues.md). Each repeat is made when its own mayday is found to be blocked |
| A task read **Done** after a further mayday of its person | Reading | Fixed by its author, in 1c9bb228 |

Four histories (200119, 201133, 202198 and 223933) failed with "another person's position". In the first two, which I read, a disk image was put back by hand, and its `same_person` phone continued the only other holder that the log knew. That is a [documented limit](../docs/incidents.md#after-a-lost-disk), and the oracle has no exemption for it.

**My wrong guesses.** Three first failures of the new trials were the trials' own: chat that contained maydays, an inbox that two rules read, and a client that did not retry the 503 of a stopping handheld.
My new assertion in the random histories took a closed mayday for open if it shared an open incident (202054 and 202081).

## Results

The host had a load of 50 to 120 on 32 cores, so `check` ran with `--safety`.

| Check | Commit | Result |
|---|---|---|
| All field trials, seed 11 | 447155f9 | 62 of 66. `earlier_release` found the order of the repeats. `long_stalls` had 1 of 128 jobs late, a known issue. In `power_cuts`, 3 of 72 jobs failed with `executor_crashed`, which P1 allows after four crashes. For `video_backup`, see below |
| All field trials, seed 12 | 861d6e2d | 64 of 67. `long_stalls` had 2 of 105 jobs late and one refusal after 2.04 s. `short_stalls` still refused a job after its surge; a second run passed, as did one of 59d20f02. And `video_backup` |
| 16 field trials of custody, upgrades and incidents, seed 13 | 01928245 | All pass |
| `bench` of `scenario.yaml`, `wifi.yaml` and `wifi-burst.yaml`; `record` of `scenario.yaml`, `wifi.yaml` and `basement.yaml`; seed 91 | 5eb4c66a | All pass |
| The same with seed 101 | 01928245 | Five of six. In `basement.yaml`, a job was refused with `no_coverage`, and with `restarted` after a disk image was put back by hand. The [guarantees](../docs/guarantees.md#beyond-the-conditions) allow that, and `record`'s rule does not |
| `record` of `wifi-burst.yaml`, seed 81 | 273dae75 | Five `early` flags had no visible cause. The record lacks the scenario's own maydays, which probably caused them; `bench` sees those, and passes |
| The stored data of formats 1 to 4 | 5eb4c66a | All open whole |
| The 237 scripts of earlier bugs | 9905a7c5 | 227 pass; see below |
| 2,700 random histories from 200000 | 382e8d5a | 8 fail, as listed above |
| 2,100 from 210000, and 4,100 from 220000 | 80cb46eb, 447155f9 | None, and one (223933). I did not reach 10,000 |
| A post with 3,888,000 findings, which is 72 hours at 15 a second | 63d027ec | A heap of 49 MB for seven nodes, a store of 10.2 GB, a start in 0.74 s, the first list in 0.33 s, and a text search in 2.6 s |

That post was filled at about 1,800 findings a second. In two runs, its store refused writes after 2.6 million, for 4 s in the second. I infer a large merge of the archive's index, which that rate outruns.
The test ends at a refusal, so the second run used a copy that repeats the write, as the replica does.

| Scripts that fail | Cause |
|---|---|
| Five end in their setup, on 59d20f02 too; a sixth is [bug 501](test-changes.md#bug-501) | They do not reach their verdict, so they check nothing now |
| Two of the camera | They expect `/healthz` to have no `versions`, and pass if that field is ignored |
| `urgent_backlog_takeover_storm` | 150 and 69 takeovers in two runs, against a limit of 100; 59d20f02 has 148 |
| `mixed_load` | It does not know the reason `restarted`, on 59d20f02 too. In one of two runs, two rescuers showed an assigned finding as `new`, with the right assignee. I did not trace that |

## Changed tests

I read the tests that the other changes modified up to 1ba44878. None is weaker, and one of the flow window is again as strict as in the release.
Nobody else has read these changes of mine:

| Test | Change |
|---|---|
| `RestartForgetsACancellation…` | [Replaced](intents-after-a-lost-disk.md#the-unknown-order-is-shown): the mayday stays open with a warning, and a second cancellation ends it |
| `video_backup` | Its setup failed on 59d20f02 too, because a handheld without coverage now scans the frames itself. It saves the handheld during that scan instead, and also requires the state `finished` |
| The field rule `api-answer` | It accepts the 503 of a stopping handheld for a request that the client repeats |
