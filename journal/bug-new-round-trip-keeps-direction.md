# A delay that only TIMESYNC showed kept a stale direction

**Found by** the second devices tester, a model.

**How it showed.** With a link that was 3 s late from the start, a survivor was placed 120 m off with an uncertainty of 16 m. Also, 15 s of congestion made a slow gimbal count as late for good.

**Cause.** The round trip entered the uncertainty but no age check, and an image was placed before the telemetry of its exposure had arrived. A gimbal lost its drift allowance whenever it was late, so its drift kept it late.

**Fix.** One link delay, the greater of the position's delay and the round trip, enters each age check and the fault. A gimbal keeps its allowance while it is no later than the link. An image waits for that delay.

**Test.** `autopilot.TestDelayThatOnlyTheRoundTripShowsRemovesTheDirectionAndThenThePosition`, `TestSlowGimbalHasItsDirectionOnlyAfterACongestion` and `camera.TestImageWaitsForTheTelemetryOfItsExposure`.

**Cost.** An image waits for up to 1.5 s. A link that is slow only toward the autopilot removed directions too, until [a later fix](bug-new-round-trip-removes-positions.md). `TestKnownIssueDelayWithoutTimeSyncIsNotCovered` and `TestKnownIssueSlowGimbalStaysLateAfterItsOwnDelay` show what stays open.
