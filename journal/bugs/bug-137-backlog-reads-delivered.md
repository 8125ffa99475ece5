# A message that nobody received read `delivered`

**Found by** the messages tester, a model.

**How it showed.** A direct message and a mayday waited in the backlog of an absent handheld. After its revocation both read `delivered`.

**Cause.** A message whose recipients all have a backlog is stored as delivered at once, and its status is derived from the backlogs. That derivation knew waiting recipients, but
not the rule that a message which every other recipient missed is `rejected`. It also left the backlog of a revoked sender `queued` for ever.

**Fix.** One function holds the rule for both cases, and the backlog of a revoked sender reads `rejected`.

**Rejected.** Rewriting each record at the revocation would need a pass over a backlog of any size.

**Cost.** None. Records of earlier releases get the right state too.

**Tests.** `message.TestBacklogMessageThatOnlyRevokedRecipientsMissedIsRejected` and `TestBacklogOfARevokedSenderIsRejected`.
