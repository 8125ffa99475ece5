# An independent check of the mission log

The checker wrote none of the log. It read the code, ran the earlier bugs' scripts, and tried upgrades, restores, replacements and full disks on real processes.

## The oracle could not see a wrong fold

`TestRandomHistoriesConverge` compared each view with `fold.Fold`, so a fault of the fold was on both sides. Each mutation below got up to 24 histories.

| Mutation | First oracle | With `checkShownMaydays` |
|---|---|---|
| The fold drops every mayday of a phone | Passes | Fails |
| The fold ignores cancellations | Passes | Fails |
| The fold ignores the closures of maydays | Passes | Fails |
| A cancellation ends later maydays; every handheld is in every set; status events stay in their own scopes | Not run | Each fails |
| A root stays in the set of a former assignee | Not run | Passes, because it was once entitled. `TestNewMemberOfAFormerlyAssignedTeamGetsNoPrivateText` covers that. |

The histories gained three operations: a damaged own mayday, a full disk, and a mayday directly after a disk loss with a clock that is behind.
The oracle still trusts the fold for the grouping of sightings and for markers.

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| A live mayday was cancelled everywhere after its record was damaged | An own mayday from a peer counted as one of an earlier run, so this run's earlier cancellation was repeated for it | The author remembers this run's maydays |
| A repeated cancellation also ended a later mayday that a post had closed, so it could not be reopened | It named every mayday, and excepted only the open ones | It names only the mayday that has come back |
| A cancellation left a damaged mayday open after a restart | It named only the readable events | It names every event of the topic's links |
| After a disk loss with a clock that is behind, a new mayday showed the text and position of a closed one | The fold ordered unrelated maydays by clock | Those that were ever closed come first |
| In the same case it took the last position of a cancelled emergency | The highest clock held | A position names its maydays |
| In the same case an open earlier mayday kept the assignee at its position | As above | The sender repeats the new position with a higher clock |
| A new member of a formerly assigned team got an imported private mayday | A former assignee offered it in the assignment's set, and a post keeps an imported event in any set that brings it | The post indexes the root again, which removes it from an ended assignment's set |
| An assignment that arrived while its mayday was damaged left a second card, which no closure ended | The root's key led to the stored incident, so no fold removed the reference | An action also loads its reference |
| An assignee had no card for a mayday that the post had assigned to it | It lacked a private mayday between that one and a reopened one, and merged the two | A mayday with an action of its own never joins a reopened one |
| An assignee with a blank disk got no position | A higher action on the sender's other incident named the same position event, and ended its grant | No action ends the grant of a position |
| The replacement of a post listed its predecessor's orders as new urgent messages | Only the handheld's own ID counted as the author | The predecessors count too |

With all these fixes, 719 of 720 histories from seed 3000 passed. One of the seeds 3690 to 3719 failed, and its log was deleted unread. Five further runs of those seeds passed, so its cause is unknown.

Wrong guesses:

- The fold first took the highest position and dropped it unless it named the mayday. A later position for another incident then hid the right one at the post, and not at the assignee. The random histories found that. Each set of names is now its own register.
- A stored cancellation cannot be repeated after a restart. A disk image that is put back looks like a crash, so the mayday that comes back may be the later one. That case is a known issue.

## What held on real processes

Six handhelds with three phones had open, assigned, closed, cancelled and private incidents. Each person's incidents, assignments and private texts were compared before and after each step.

| Step | Result |
|---|---|
| Upgrade from f8f3d34d, also with messages and responses still on the drones | Nothing lost, and nobody got a further private text |
| `backup` of a post and a rescuer before the first incident, and `restore` after the last | Equal views within 45 s |
| A post and two rescuers replaced; then both posts blank, and two team moves | Complete, apart from a marker whose only two holders were replaced |
| A post and a rescuer on a full disk, also filled by the log itself, and killed | Maydays and assignments arrive and last |

An imported event is passed on only as a post or its author attests it, and those do not know its team or its named rescuers. A blank rescuer therefore gets no marker or private text of its team from before the upgrade.
