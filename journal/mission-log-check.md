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

With all these fixes, 719 of 720 histories from seed 3000 passed. One of the seeds 3690 to 3719 failed, and its log was deleted unread. Five further runs of those seeds passed, so its cause is unknown. It may be one of those in the next section.

Wrong guesses:

- The fold first took the highest position and dropped it unless it named the mayday. A later position for another incident then hid the right one at the post, and not at the assignee. The random histories found that. Each set of names is now its own register.
- A stored cancellation cannot be repeated after a restart. A disk image that is put back looks like a crash, so the mayday that comes back may be the later one. That case is a known issue.

## A second round of histories

3 of 1,080 new histories failed (50047, 50054 and 51451). A seed is no reproduction: 50047 and 50054 each passed 100 further runs, because one
difference in scheduling changes all later operations. A failed history now logs its operations, its events and their holders.
Each cause below has a test in `history_regression_test.go` that fails without its fix.

| Seed | Failure | Cause | Fix | Evidence |
|---|---|---|---|---|
| 50047 | A mayday stayed open after a cancellation | That cancellation left out the runs that an earlier one had ended, and no surviving handheld had the earlier one | It names those too | The failure's events |
| 50054 | The handhelds never stopped sending | Two open maydays of one person had equal clocks after a disk loss, and the sender took their positions in map order | It sorts them | Inferred. The test has the same symptom, and such a tie arose in 1 of 240 histories |
| None | The same | An incident whose root is damaged never showed the sent position | A position is sent once until the incident changes | Found by reading for 50054 |
| 51451, and perhaps 20819 | An assignee had no card | It lacked the private mayday whose closure separates two incidents, merged them, and the other assignment won | A replaced action links no maydays, and two assignments never merge | The failure's events |
| 3850 | Stored findings differed from the fold | A team move changed which sightings may merge but not the stored record, so no neighbor was searched | Every finding of a requested event is searched | Inferred. The test has the same symptom |
| 3094 | An assignee had a position that the post lacked | Only a former team member had the event | It offers its sets of that team to the posts | Recorded earlier |

Options that were rejected:

- For 51451, the first fix alone. A constructed variant, in which only the private mayday was ever closed, still lost the card.
- Separating two assignments only where a mayday is missing between them. A post that has all three may merge them, and the loser would keep a card. The update that says so does not reach the readers of an all-hands mayday.
- For 3094, listing a left set in the directory. It never becomes equal again, so each round would list the team's later events. Pushing it without a comparison would send every body after each start of a post.

The offer adds no packet type and no constant. It costs some privacy: a former member learns the IDs and times of its team's later events.

With these fixes, 1,640 histories from seed 100000 passed, and so did the seeds 3690 to 3719 and five runs each of 2602, 3094, 3850 and 20819.
That bounds the failure rate only to about 1 in 550, at 95% confidence.

## Two witnesses of one message

`TestMissionStoredByAnEarlierVersionOpensWhole` failed once on a loaded host: a phone lacked an assigned finding. It looked like a race of the import, but a sleep of 15 s before the check reproduced it.
The loss followed every first repair, and the test usually read the incidents before that. Four runs on one core passed.

A rescuer attests an imported finding with its own handheld in the scopes. The post's version names only the author and the posts, and it replaced the rescuer's, because only a trusted version can be passed on.
The assignee was then the only reader. The same replacement removed the text of an all-hands mayday if the post could not tell which of two texts had gone to all hands.

| Option | Result |
|---|---|
| Never replace the own version | Peers refuse its signature, so the sets never become equal |
| Merge the two bodies field by field | One version's position could get the other's source |
| Store the own scopes and body beside the version that is passed on | Chosen. It also covers a repair that precedes the import |

The test now reads the incidents again after the post's comparisons. The import also lost a mayday's `latest_text` in that ambiguous case. It now travels in the last private mayday of the incident.

## What held on real processes

Six handhelds with three phones had open, assigned, closed, cancelled and private incidents. Each person's incidents, assignments and private texts were compared before and after each step.

| Step | Result |
|---|---|
| Upgrade from f8f3d34d, also with messages and responses still on the drones | Nothing lost, and nobody got a further private text |
| `backup` of a post and a rescuer before the first incident, and `restore` after the last | Equal views within 45 s |
| A post and two rescuers replaced; then both posts blank, and two team moves | Complete, apart from a marker whose only two holders were replaced |
| A post and a rescuer on a full disk, also filled by the log itself, and killed | Maydays and assignments arrive and last |

An imported event is passed on only as a post or its author attests it, and those do not know its team or its named rescuers. A blank rescuer therefore gets no marker or private text of its team from before the upgrade.
