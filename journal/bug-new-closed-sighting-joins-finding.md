# A closed sighting joined an open finding

**Found by** the incident log and TAK tester, a model, as a lead. A Go test then showed it: a wiped post sent an assignee to a closed false alarm, 15 m from the open sighting.

**Cause.** A sighting joins an open finding by its position, before its closure is known. The finding then took the position of the more probable sighting, and each response named both.

**Fix.** A post splits the closed sightings off an open finding, as it already did with separately assigned ones. It then has what it would have had if the closure had arrived first.

**Cost.** If another post handles both sightings as one finding, this post lists two.

**Test.** `console.TestWipedPostKeepsAClosedSightingOutOfAnOpenFinding` failed before the change.

A lead of the same list was wrong. The idempotency key of a reassignment does have the incident's ID, and `console.TestReplacementGetsEveryAssignmentOfItsPredecessor` passed at once.
