# A text to an absent team delayed the sender's own deliveries

**Found by** the messages tester, a model.

**How it showed.** After one text to 60 absent members, three of four `stored` texts had not crossed a partition 90 s after their sender could hear both sides.

**Cause.** A sender probes for its `stored` messages once in 4 s, over all recipients. Those probes never caused the query that tells present recipients from absent ones.

**Fix.** Every skipped probe causes that query. It goes to the drones in range in turn, where it went to a random one.

**Test.** `message.TestAbsentTeamDoesNotTakeTheProbesOfARecipientThatOnlyTheSenderReaches` fails without the fix. In the tester's script, all four texts arrive after 4 s.

**Cost.** A sender with several absent recipients sends up to one small query every 2 s.
