# 645: Rescuers and posts disagreed

Independent tests of the mission log and of upgrades found these, and the random histories the last but one.

| How it showed | Cause | Fix |
|---|---|---|
| A team showed an assigned finding as `new`, or a closed one as open | A root without an action took its status from other roots, which differ by team | A post sends an *extension*: an action with the deciding one's clock and ID that names those roots. The fold replaces it with the original, so histories, tasks and alarms see one action |
| A cut-off post's acknowledgement and answer undid an assignment | Each action repeats the assignee, so two beat one | A change of the assignee takes the next multiple of 65,536 as its clock. The verdict `person`, which was lost in the same way, takes the next multiple of 256 |
| A former assignee got no "Stop" | The cut-off post had repeated it for a further mayday | `fold.findOverrulingAction` applies the change to that mayday too |
| An assignee missed a withdrawal | It merged the withdrawn sighting with one that the post kept apart | A sighting with an ending update merges with no other, and that update goes to all of its readers |
| A full log lacked its team's assigned finding | It was only in a bulk set | An assigned root is always in a set that is not bulk |
| An assignee had another position than the posts | A closure that also named a private mayday joined a closed mayday to an open one | `fold.separateClosed` |
| The posts showed one assignee for two separately assigned maydays, and rescuers two (seed 59001410) | A closed private mayday joined them, because its closure had named one | `fold.separatesAssignments` ignores closed maydays; `TestClosedPrivateMaydayJoinsNoTwoAssignments` |
| A rescuer stored two findings where the fold gave one (seed 59001753) | It had two extensions of an action that it lacked, and no link led from one to the other | The replica lists the extensions of each action; `TestExtensionsJoinTheirSightings…` |
| The same with maydays whose assignees alternate, in one of 860 runs of another test | The fold looked only for one boundary between two assignments | `fold.separateAssignees`; `TestInterleavedMaydaysKeepTheirTwoAssignees` |
| A post that was replaced during an upgrade reopened incidents | Only a post could attest an imported action | A rescuer attests a revoked post's actions on its own roots, as an extension if they name others too |
| A rescuer's attestation could release the assignee of a finding that another rescuer had reported too. A test of the fix above found this in process | A change of the assignee also applies to the other roots of the assignment | `fold.findOverrulingAction` skips what a rescuer has attested. A bound on the clock failed, because a rescuer with format 4 can have a newer post's action |
| A rescuer could forge an assignment or an answer on its own incident in any mission with a revoked post. The same test found this | `replica.getTrust` accepted a whole action | It accepts only an extension without a body and an assignee, and a verdict only in a closure: a forged `not_person` refuted another rescuer's merged sighting. The fold ignores one whose action it has, which would else apply a genuine assignment to a further root |

## Options

| Option | Verdict |
|---|---|
| A flag for actions that keep the assignee, with a second order in the fold | Rejected on paper. The sixth release and programs that use `Response.Compare` would choose another winner. They agree on the larger clock |
| Give a root's readers the assignee's updates | Rejected on paper. A closed finding has none, and a moving mayday has one every 5 s |
| End an assignment once all named sightings are withdrawn | Rejected on paper. A valid sighting of the same person may wait for the post's update, and its assignee would be stopped |
| Accept an attestation only on a blank disk, or only for an imported root | Rejected on paper. Posts that accept different events never have equal sets, and a rescuer can sign any new root as imported |
| Attest only closures | Rejected on paper. An incident that was reopened would be closed on the new post |
| Accept no rescuer's attestation | Rejected. Every closed incident would reopen on the new post, while a forger can close only what it has sent |
| Accept any rescuer's attestation of a revoked post | Rejected. A captured handheld could end other people's maydays |

## Cost

One message from a post for each change that adds unnamed roots to a handled incident, and one more set for an assigned finding. The sixth release lists an extension as a further action without an operator, and names it in its answers, which count for the task.
While it runs beside this one, their sets of ending updates and of assigned findings can differ, so comparisons offer those events again.
`BenchmarkCancelledMaydays` took 0.45 to 0.59 s before and 0.47 to 0.54 s after, in three alternating runs on a loaded host.

## Tests

`console/status_agreement_test.go`, `console/concurrent_assignment_test.go` and `TestAssigneeHasThePostsPositionAfterTheSenderLostItsDisk`. The random histories have `checkStatusesAgree`.
Its first 150 histories found two gaps of the fix: a root kept the status `new` under the same assignee, and the joined closed mayday above.
Seed 1214 found a third: a handheld without the original action took its time from whichever extension a refold had read. An extension now has the time and the batch flag of its action.

## Adoption replaced the rescuer's attestation

The narrowed attestation lost the assignee, and still let one captured handheld close its own incidents in a revoked post's name, which the sixth release forbids.
Formats 1 to 4 have no signatures, so one rescuer's true account equals a forged one. The only further evidence is a second rescuer.

Now no handheld accepts a rescuer's signature for a post's event. A rescuer signs an `action_report` as itself. A post signs an extension for a root if that root is imported, its post is revoked,
and the root's sender and another handheld agree on the action's ID, clock, status, verdict and assignee (`replica/adoption.go`). The history shows it "as reported by rescuers".

| Option | Verdict |
|---|---|
| Show one rescuer's report as second-hand state | Rejected on paper. A closed mayday leaves the open list whatever its label |
| Let an operator confirm each report | Rejected on paper. That is the work of closing each incident again |
| Record in the roster which posts ran formats 1 to 4 | Rejected on paper. One handheld could still forge in those missions |
| Report every action | Rejected on paper. Two reports of a closure would hide a reopening that only the sender has |

A second hole was in the sixth release too: a delivery's first event needed only a valid signature, so any handheld could attest a closure of anybody's mayday by message. `extractRecords` now checks the signer.

**Cost.** Only after a post's revocation, and for actions that no post has attested: one event for each action and rescuer, and one for each root. An action to all hands is reported by the sender's team, the assignee and eight others.

**Tests.** `console/adoption_test.go`. `TestPostThatIsRevokedAfterTheImport…` expects the assignee again.

## Open

- An imported action that only one surviving rescuer has, or that the root's sender lacks, is not adopted. The new post shows that incident as new, which is the safe side.
- Two captured handhelds can set the status of their own imported incidents.

- Seed 1179 of the random histories showed another person's position once, after a restore of a disk whose phone was paired with `same_person`. By its log that is the known issue `SamePersonContinues…`; it was not traced further.
- The oracle accepts any status on a rescuer while the posts show the incident as `new`, because the further root may be one that the rescuer may not read.
- Two findings that were assigned separately still keep both assignees until the next action.
- The verdict `person` is lost if a cut-off post assigns that finding at the same time. It then reads as assigned without a verdict.
- Untried lead: a handheld that catches up can list a closed mayday as open for a moment, because it compares eight sets at once.
