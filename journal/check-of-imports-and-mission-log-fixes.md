# An independent check of the fixes for flights, channels, imports, isolation and the mission log

It covered the bugs 661, 664, 667, 643, 621, 622, 613 and 626 on real processes, and compared with the release 843f9177.

## What broke

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A regression of 667: a drone with an earlier plan for India ran on two radios, and no longer started | The node refused a radar channel without a DFS region | Only the planner bars it. The node shows the fault `wifi` again | `TestNodeAcceptsARadarChannelWithoutADFSRegion`, and simulated cards |
| A regression of 664: "Team &lt;A&gt; north" lost its letter, and the text after `<style/>` or within `<!…>` vanished | Every known tag and every malformed comment was markup | A tag that lacks its required end tag is text, as is a malformed comment | `TestDescriptionKeepsTextThatResemblesMarkup` |
| A regression of 664: the description of a reversed copy of a polygon, or under a key in another case, had no note. A folder's never had one | They were skipped | Each has a note | `TestEachUnusedPartOfAFileIsNamed` |
| A regression of 664: a conforming map near the equator was mirrored | Its `center` was compared with the highest zoom level alone | A center within 1° confirms the specified direction | `TestNearbyCenterDoesNotMirrorAConformingMap` |
| A regression of 664: a map behind a symbolic link lost the tiles of its WAL | The WAL was looked for beside the link | The link is resolved | `TestImportThroughASymbolicLinkReadsTheWAL` |
| A regression of 664: `EPSG3857` and `GLOBAL_MERCATOR` were refused | The pattern lacked them | It has them | `TestMapInAnotherProjectionIsRefused` |
| Also in the release: one post reassigns a mayday while another acknowledges a further one. The posts show the new assignee, and the former one gets no "Stop" | The acknowledgement repeats the assignee, and `selectDeciding` prefers a rescuer's own assignment | None was tried, because it changes the order of all actions | `TestKnownIssueAcknowledgementKeepsAReleasedAssignee` |

## What held

- The scripts of these bugs, except three for simulated cards, which were not run again, and the 38 earlier scripts on incidents.
- Incidents of 70 maydays and more, through restarts, a partition of the posts, a wiped post, reassignment, closure, reopening and cancellation. Devices of the release keep the old bug until their upgrade, which corrects them.
- An upgrade with 754 incidents and three kills just after the post's start changed no field and no cursor.
- In 21 trials with up to 12 damaged ranges, some with a kill, the post's 154 incidents equaled the intact post's within 2 s, and a new finding raised `likely_cursor`.
- A job command under root read nothing of its drone's data, also through `/proc`, and an uploaded video was still scanned.
- Of 62 countries, with two and with three radios, only India's plan changed.

## Open

- A conforming map whose `bounds` have the wrong sign of latitude is now mirrored. `map add` warns that it misses the origin.
- KML's `Snippet`, `address` and untyped `ExtendedData`, and GeoJSON's `class` and a collection's description, are left out without a note.
- The part of a camera's password after an unescaped `&` is printed.
- Not tried: isolation under the packaged unit or a user other than root, a rebuild of a very large log, and a real autopilot. From reading only: a survey whose last line leads straight to the take-off now begins its hand-over on that line.

## Changed tests

No line was removed from the tests of `internal/mission` or `internal/field`. These are in `ui/console`.

| Change | Verdict |
|---|---|
| `encodeByID` ignores the cursor, which must be at least the fold's | Right. Equality contradicts the fix, and `checkCursors` adds what clients need. The two comparisons no longer notice a cursor that rises without a change |
| `TestStoredPagesGiveTheAnswersOfALogInMemory` derives `likely_cursor` from the restarted log | Right. It still compares the pages' total with the records |
| `mayCancel` accepts a cancellation from a replacement | Right for the new behavior, and limited to the same callsign, phone and holder |
| `checkPrivacy` excuses only a report of the reader's own handheld | Stricter |
| The test node's `Write`, `HasLostWrites` and `BuildEvent` | They follow the interfaces, and weaken no assertion |
