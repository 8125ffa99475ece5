# A slewed clock removed positions for hours, and a constant delay was not seen

**Found by** the second clients tester, a model. The author of the fix for [bug 212](bug-212-misplaced-survivors.md), also a model, had noted the constant delay.

**How it showed.** The autopilot's clock and the computer's diverged once by 2 s, as when a time daemon slews the latter. No later image got a ground position, and at 6 s the drone had no GPS fix.
Conversely, telemetry that was late from its first message on got no larger uncertainty.

**Cause.** The delay was measured only by `time_boot_ms`, against the fastest message. One-way timestamps cannot separate a delay from an offset.

**Fix.** The drone sends `TIMESYNC` with each heartbeat. A message that follows the response was sent after the request, which disproves a false delay. The same correction is applied to the gimbals' clocks.
The lesser of the last two round trips bounds a real delay, and widens the uncertainty. The sources of ArduPilot and PX4 show that both answer with their uptime, in some versions without a target, so a response is known by its `ts1`.

The tester's gimbal whose clock ran 1% slow lost its direction in the same way, without a fault. A gimbal may now drift by 3%, and its lateness is a fault (`autopilot.TestGimbalWithASlowClockKeepsItsDirectionOrRaisesAFault`).
A delay on the gimbal's own link that grows more slowly than that is not seen.

**Test.** `autopilot.TestRoundTripTellsASlewedClockFromAGrowingDelay` and `TestRoundTripBoundsADelayThatExistsFromTheStart`.

**Cost.** One more message a second in each direction. If the autopilot does not answer, the two cases give identical input, and the drone still assumes a delay and raises the fault `autopilot`.
