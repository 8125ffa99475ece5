# Bug 301: one handshake starts an endless series

**Found by** the network tester, a model. On a link in use with 70 ms of delay, the revocation of an unrelated device started 2.6 handshakes a second.

**Cause.** A new session deleted the old one at once. The old session's packets that were still in flight looked like those of a lost session and asked for a handshake. That request arrived after the fixed holdoff of 100 ms.

**Fix.** A node keeps the index of the previous session, without its keys, and drops its packets silently. The holdoff is at least two round trips, because the peer's beacons also cause requests for one round trip.
The tester suggested keeping the old receive key. That is not needed, since unacknowledged datagrams are repeated in the new session.

**Test.** `link.TestRevocationRenewsTheSessionOfADelayedLinkInUseOnce`. It failed already at 40 ms. **Cost.** One more table entry for each neighbor whose session was renewed.
