# Three gaps in the conversion of incident records

**Found by** the fourth operator tester, a model, in upgrades from f086509. Each test, in `console`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A private mayday text that ended with a newline went to all hands | The old log had trimmed the text, so the conversion did not find it, and left it with a deleted all-hands mayday. It now trims the text too | `TestUpgradeKeepsAMaydayTextWithAFinalNewlinePrivate` |
| A new post showed a marker that was deleted before the upgrade | Format 3 does not name the deleting handheld, so nobody answered for the deletion. Each post now does | `TestNewPostGetsTheDeletionOfAMarkerFromBeforeTheUpgrade` |
| A catch-up moved a marker back to the edit of an author with a fast clock | Each log derived the version from its own latest sending time. It now also exceeds each edit in the inbox that had arrived before the latest one was sent | `TestCatchUpAfterTheUpgradeKeepsTheEditThatFollowedOneWithAFastClock` |

Ignoring every derived version in a snapshot was rejected for the third row: a new or outdated post would keep whichever edit it had first.

**Cost.** The conversion of a log with markers reads the inbox once. If the inbox has deleted the edit with the fast clock, the clocks still decide.
