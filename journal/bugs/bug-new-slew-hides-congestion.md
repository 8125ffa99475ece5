# A clock slew hid a congestion

**Found by** the fourth devices tester, a model. [An earlier fix](bug-new-round-trip-removes-positions.md) caused it.

**How it showed.** A timely link became 4 s late while the clocks were slewed apart by 4 s. A survivor was placed 60 m off with an uncertainty of 11 m and no fault, although every round trip took 4 s.

**Cause.** The drone kept the tightest bound on the clock's offset that any response had given. A slew voids that bound.

**Fix.** That part of the earlier fix is undone. Only the latest response bounds the offset.

**Test.** `autopilot.TestClockSlewDuringACongestionHidesNoDelay`.

**Cost.** A link that becomes slow only toward the autopilot again removes positions, with a fault (`TestKnownIssueCongestedUplinkRemovesPositions`), which is better than a silently wrong position.
A congestion in both directions adds its whole round trip to the uncertainty.

**Why both cases of a slow uplink stay open.** A round trip measures the sum of both delays, and a timestamp measures the downlink's delay plus the clocks' offset. These are two equations for three unknowns.
Only an assumed offset separates the directions, and that assumption caused this bug.
