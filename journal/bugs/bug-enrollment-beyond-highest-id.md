# An enrollment could issue an ID that stopped messages to all hands

**Found by** an independent test of the operator's tools. With the callsign `H199999`, `enroll` issued h200000. The next mayday to all hands stayed `queued`, because drones refuse such a recipient as malformed.

**Cause and fix.** The next ID had no bound. `enroll` and `replace` now refuse it, and name the cause. A lower unused ID would not do, because a sender recognizes the handhelds that lack its mayday by their higher IDs.

**Test.** `identity.TestEnrollmentIssuesNoIDBeyondTheHighest`.
