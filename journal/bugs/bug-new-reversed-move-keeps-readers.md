# A reversed team move kept the other team's readers

**Found by** the random histories, seed 59000154, whose stored incident differed from the fold for one phone.

**How it showed.** A handheld with a full disk moved to another team and back. All its persons then still read a private mayday that was assigned to that other team. In the opposite order, a person lacked a text.

**Cause.** `refoldTeamDependents` records its scopes only after a successful write. The first move refolded in memory without that record, so the second one looked like no change.

**Fix.** Every refold under other scopes deletes the record.

**Test.** `TestReadersFollowAMoveAndItsReversalOnAFullDisk`.
