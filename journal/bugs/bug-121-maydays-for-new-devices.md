# Bug 121: a new device missed an open mayday, or kept a closed one

**Found by** the operator's tools, messages and incidents testers, all models, in seven scripts.

**Cause.** The outbox kept its own list of active maydays, beside the incident log. It remembered only the highest handheld ID that it had served, forgot a
mayday at any closure, and had no entry for a mayday from before an upgrade. Nobody repeated the mayday of a revoked sender.

**Fix.** Only the log decides. It stores the set of handhelds that have each open mayday, repeats the mayday to all others, and passes later responses on
to them. The posts do that for a revoked sender.

**Cost.** A new handheld gets a snapshot in addition to each repeat, and the sender stores the mayday's audience.

**Tests**, in `console`: `TestEnrolledHandheldFollowsTheStatusOfAMayday` and `TestMaydayThatOnlyTheOutboxHoldsReachesAnEnrolledHandheld` fail without the
sender's repeats. `TestRandomHistoriesConverge` fails without those of the posts.
