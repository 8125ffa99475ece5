# A closed sighting joined an open finding

**Found by** the incident log and TAK tester, a model, as a lead. A Go test then showed it: a wiped post sent an assignee to a closed false alarm, 15 m from the open sighting.
The second clients tester, a model, showed it on processes, with an assignee 80 m away and with the sender's TAK marker.

**Cause.** A sighting joins an open finding by its position, before its closure is known. The finding then took the position of the more probable sighting, and each response named both.

**Fix.** Every handheld splits the closed sightings off an open finding, as a post already did with separately assigned ones. It then has what it would have had if the closure had arrived first.
The first change did so only at the posts, which left the wrong position on the rescuers' maps.

**Cost.** If another post handles both sightings as one finding, this post lists two.

**Tests.** In `console`, `TestWipedPostKeepsAClosedSightingOutOfAnOpenFinding` failed before the change. `TestSenderForwardsTheClosedPartOfAFinding` fails if a sender forwards the part that kept the ID.

A lead of the same list was wrong. The idempotency key of a reassignment does have the incident's ID, and `console.TestReplacementGetsEveryAssignmentOfItsPredecessor` passed at once.
