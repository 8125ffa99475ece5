# An edit of a marker's text gave a private position to all hands

**Found by** an independent test of the `move` event, which had caused it.

**How it showed.** A marker went to all hands, and a post then told one rescuer of its true position, 900 m away. That rescuer changed only the remarks in TAK, and every team's marker moved there.

**Cause.** `needsMove` compared the edit's position with that of every earlier edit, including those for other readers.

**Fix.** It compares only with the position that the author's handheld showed before the edit.

**Cost.** An edit of the text no longer makes up for a `move` that a disk has lost, or that a handheld with the sixth release never sent. The next change of the position does.

**Test.** `TestTextEditGivesAnAddressedPositionToNoOtherReader`.

**Open.** A rescuer who drags such a marker gives its new position to every reader, as [invariant 9](../../docs/incidents.md) says. Withholding it would leave a moved hazard at its old position.
