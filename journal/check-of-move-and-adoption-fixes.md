# Check of the fixes for moves of markers, adopted actions, rescans and CASEVAC requests

An independent test of the changes to the mission log since d6548b79, with separate processes and a scripted TAK client.

## What broke

| Case | Regression | State |
|---|---|---|
| [TAK's repetition of a moved marker undid a later text](bugs/bug-rounded-repetition-undoes-a-text.md) | Yes | Fixed |
| [An edit of the text gave a private position to all hands](bugs/bug-text-edit-spreads-a-position.md) | Yes | Fixed |
| A new post adopts the closure of a reopened mayday, although two rescuers report its later assignment. It took the loss of the post and of the drones' disks while the sender was off | No | Open: `TestKnownIssueReplacementAdoptsAnOutdatedClosure`. No fix was tried. Adopting a reopening without the sender's report would let two captured handhelds change other people's incidents |
| If two job kinds each find one person in an image without ground positions, and the first is likelier, `search.geojson` lists two people for a finding of one. The reports were sent through the API | Yes | Left. No report shows whether they are one person, and the earlier build dropped the likelier one |

## What held

- Two runs of about 180 edits of 12 markers, under kills, pauses and partitions: no private text was shown in another team, and every holder had the final position, also after a kill of its author.
- Moves of a point and of a sector with 500 corners, beside a rescuer, a post and two drones of 843f9177. They raised no fault, the rescuer's inbox listed no `move`, and it had both positions 1 s after its upgrade.
- After an upgrade from format 4, a new post adopted a closure, an assignment, and a reopening that the drones delivered late.
- A CASEVAC request stayed pinned across a kill. TAK's repetitions did not pin an assigned or finished one again, and a move did.
- The API and the console's API refuse another `Swarmnet-Mission` with 412. A second detector reopens a dismissed image.

## Changed tests

| Test | Verdict |
|---|---|
| The two known-issue tests of markers | Right. They required a text that may be private. The replacements require the position and forbid the text |
| The guest test | Weaker for a reason. It waits for the write that follows a correction, because a correction just before a kill equals being off. A clean stop could write it, and does not |
| `checkMarkers` | At least as strict: it also covers a version that comes from a `move` |
| `checkMovedMarkers`, `hasLostMove`, `isOutdatedMove` | New. They excuse only a `move` that was sent and lost, or that a later edit has outdated. They do not forbid a needless `move` |
| `isReplacedDeletion` | It had widened to every register. No other status event is one today; it names the two kinds again |
| `frozen-layout.txt` | One added kind, and no changed line |

## Leads that were not tried

- A handheld that starts with the time of its last shutdown, and is corrected days ahead, keeps its guests for up to 12 more hours.
- By the code, an adopted action replaces the operator's name on the rescuers that have the original.
- Guests, a standby post's extensions, interleaved assignments, and forged messages in a post's name were only read. The pages were not run in a browser.
- Two concurrent edits of which only one moves the marker can leave the `move`'s readers with another position than the others.
