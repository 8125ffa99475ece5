# Check of the fixes to statuses, markers, tasks and exports

An independent test of the rows 644, 645, 646, 654 and 666, with separate processes unless stated otherwise. "Released" is 843f9177.

## What broke

| Find | State |
|---|---|
| A marker went to all hands, and a post sent one rescuer a private edit. That rescuer moved it in TAK, and all hands got the private remarks. The released build gives them to the team and the posts | Fixed; see [644](bugs/bug-644-marker-edits.md) |
| In process: a rescuer's attestation of a revoked post released the assignee of a finding with two senders | Fixed; see [645](bugs/bug-645-rescuers-and-posts-disagree.md) |
| The changelog omitted that an export's `position_at` and its filter `status=new` have changed | Added |
| After 3,000 rescans of a closed batch, the acting post needed about 40 s for its extensions. The other post began after 15 s, and the two held 2,364 and 1,768 messages for one absent rescuer | Fixed; see [626](bugs/bug-626-bounded-turns.md). All 3,000 were closed on the scanning handheld, and a mayday's answer took at most 0.5 s meanwhile |
| A released assignee lists an extension as its latest action, without the instruction, and its briefing gets a new ID | Open. The instruction stays in the earlier action |

## Attestation

It narrowed the released promise "no handheld forges another's event" more than the fix needs: a captured handheld could assign its own incident to anybody, with any answer, in a revoked post's name.
A rescuer now attests only a closure or an acknowledgement; see [645](bugs/bug-645-rescuers-and-posts-disagree.md).

## What held

- An assigned finding with a further sighting, two answers and a withdrawal: with a released assignee, with a released second post and sender, and on this build alone.
- Released data with a closed rescan, an assigned finding, an answer, a moved marker and a cancelled mayday. After the upgrade the teams agreed with the post, and the shift log had every event.
- Three partitioned posts that reassigned, released, answered and closed 24 maydays and findings at random, with further roots. All agreed, and only the shown assignee kept a card, also with one released post, sender and assignee.
- A move and a deletion from TAK reached released handhelds, the deletion also a reader of whom its author did not know.
- Private urgent texts and a team marker of an earlier format, then an upgrade and a lost disk, also with a released author. The owner got its texts back, and no other person got any.
- By the code only: an extension quotes only shared text, and an inherited position has the readers of an own one.

## Changed tests

| Test | Verdict |
|---|---|
| `TestResponseReachesTheSendersTeam…` | As strict: one exact `sequence` replaces another, and the released docs promise only that it rises |
| `TestSlowClockDoesNotReopenADismissedImage` | Stricter: it also checks the ID, the status and the sightings |
| The oracle of the random histories | Stricter. It excuses only a replaced deletion, which was no status event before, and has four further checks |
| The converted `TestKnownIssue…` tests | Their assertions are unchanged |
| `TestMarkerThatAReconnectedDeviceRepeats…` | New. It needed the gateway to read an event within 5 s of real time, and now sets that time to the test's timeout |

## Untried

- Inherited positions beside released handhelds.
- A handheld that has imported formats 1 to 4 with the released build seems to leave no `backup`, because only a new event causes one.
- So many extensions for an absent rescuer that they fill a post's outbox, and their airtime on a slow radio.
- Each change of a marker adds 1,000 to its version, so a burst of edits could beat a later edit from a cut-off handheld.
