# Bug 622: a hidden cap changed the answer

**Found by** independent tests of the mission log and of limits.

**How it showed.** An incident of more than 50 maydays could be neither closed nor reassigned, "I am safe" left its middle maydays open, and its
assignee lacked their texts. A cancellation missed the maydays of all but 64 runs. One TAK alert that moves 1.5 km reaches the cap.

**Cause.** An incident lists 50 maydays, and actions, updates and clients named only those. An unlisted mayday kept its early action for good.

**Fix.** `fold/long_mayday.go` has the one rule: an unlisted mayday follows the listed ones around it.

| Cap | Now |
|---|---|
| 50 listed maydays, for actions | An action with a full list replaces lower actions on the maydays that are known to lie between its own. A mayday is unlisted only if that can be derived, and the first and last of each list of addressees stay listed |
| The same, for assignees | Updates name the unlisted private maydays, 200 at a time, until all are granted |
| The same, for `known_mayday_ids` and `except` | A mayday stands for the earlier unlisted ones of its class |
| 64 named runs | A cancellation names every run with an open mayday. A mayday still names 64, and the order is derived through the others |
| 4 KiB for a response to all hands | The body omits middle IDs and HTML escapes, and the signed header has all IDs. An answer of 1,000 `&` was refused before |
| 200 actions, 50 sightings, 20 pinned messages or ended maydays | Unchanged. The deciding action is always kept, a 51st sighting is a finding of its own, and the lists say that they are cut |

**Options and wrong guesses.** Naming every mayday makes each action to all hands grow without a bound. Several actions for one response are not atomic, and split the
incident at each closure. "An action covers all earlier maydays" would reopen a person's earlier, closed incident. The first version derived the upper end only from the maydays
that a handheld has. The random test then showed a former assignee with an open incident after the closure, because it lacked those of the sender's later run. An action now also names the last unlisted mayday of each run.

**Cost.** About 12 bytes for each further run in an action or a cancellation. No format changed. A device of the previous release shows the old behavior.

**Tests.** `long_mayday_test.go` in `ui/console`. All six tests failed before the fix. The random one grows incidents over several runs and audiences with the real cap, which is no setting.

**Open.** A team that was assigned an unlisted mayday can still pass it to a new member after a reassignment. The texts of unlisted maydays are cut in the middle at 48 KB.
A cancellation that must name more than about 4,000 runs or excepted maydays exceeds a datagram. A post can still close that incident.
