# Bug 301: repeated requests fill a narrow link for ever

**Found by** the network tester, a model. Messages needed half of a 1 Mbit/s link between two drones. After one cut of 12 s, only 59 to 95 of 133 arrived, with about 100 duplicates.

**Cause.** A recipient timed its requests by its own link. The relay's queue held 4 s, so each request expired while its answer waited, and each repeated request added a further copy.

**Fix.** An answer to an expired request proves that the timeout was too short. The recipient then waits twice that answer's latency for this holder, up to 16 s, and shortens the wait by an eighth with
each timely answer. Urgent and ordinary requests are timed apart. The script now delivers 133 of 133, with 6 duplicates.

**Rejected.** Doubling the timeout at each expiry, as TCP does, would also slow the recovery from plain loss, which is the common case on links that last 40 s.

**Test.** `message.TestBacklogBehindANarrowRelayLinkClearsAfterAnOutage`. At 480 kbit/s it had 62 duplicates and did not clear; it now has 9.

**Cost.** If an answer is lost on a path that has just been slow, its request is repeated later than before.
