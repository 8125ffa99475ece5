# Slow round trips removed the positions of timely telemetry

**Found by** a tester of the latest fixes, a model. [An earlier fix](bug-new-round-trip-keeps-direction.md) caused it.

**How it showed.** A link was 6 s late for 12 s. Then its telemetry was timely, but `TIMESYNC` got no answer, and 40 s later the drone still had no position. A delay of 0.8 s in each direction removed the ground position.

**Cause.** The latest round trip counted in full, and for ever, as the delay of the telemetry.

**Fix.** A response bounds the offset of the autopilot's clock, so each position's timestamp gives that position's own bound. The tightest bound was kept, until that [hid a delay](bug-new-slew-hides-congestion.md). Half of the delay that the timestamps do not show counts toward the limit for a direction.
All of it still enters the uncertainty and an image's wait. A timeout for round trips was rejected, because it would hide a delay that lasts.

**Test.** `autopilot.TestSlowRoundTripKeepsThePoseOfTimelyTelemetry`. `TestPoseCoversAnInitialDelayForAsLongAsItLasts` guards the earlier fix.

**Cost.** An image waits for up to 3 s. A link that is slow from the start, but only toward the autopilot, gives the same measurements as late telemetry, so it still removes positions, with a fault (`TestKnownIssueInitialUplinkDelayRemovesPositions`).
The earlier fix stays, because its bug misplaced survivors without a fault.
