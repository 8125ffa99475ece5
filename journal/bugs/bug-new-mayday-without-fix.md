# A mayday without a fix sent the assignee back to the first position

**Found by** the third clients tester, a model. The sender moved 600 m, lost the fix and sent a further mayday.

**Cause.** Each mayday made the log derive the position again from the maydays alone. Without a fix, no report restored the tracked one.

**Fix.** The tracked position stays until a new mayday has a position of its own.

**Test.** `console.TestMaydayWithoutAPositionKeepsTheTrackedOne` failed before the change.
