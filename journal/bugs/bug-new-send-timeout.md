# A message that timed out was taken for unsent

**Found by** the storage tester, a model, with syncs that failed for 34 s. A send had just been given a timeout of 30 s, after which its message still leaves once the disk works.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Cancelling a geofence alert ended a 911 | The TAK gateway forgot the 911 after the timeout | It waits for the outcome, and tells the device after 5 s that the emergency is not yet sent | `tak.TestAlertOutlastsAStalledDisk` |
| An assignment that had timed out overruled the operator's next action | Both got the same sequence number | A response waits until all earlier ones are on disk, or fails with 507 after 30 s | `console.TestResponseFollowsAnEarlierOneThatTimedOut` |
| A post queued the assignment for a replaced handheld again after each timeout | It had no idempotency key | It has one | `console.TestReassignmentThatTimedOutIsNotSentAgain` |

These tests failed before the change. An update for an assignee or an answer to a catch-up may still be queued again after a timeout. Both repeat a state and take no action.

**Cost.** The gateway reads no further event of that device until the disk answers.
