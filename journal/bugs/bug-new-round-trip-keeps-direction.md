# A delay that only TIMESYNC showed kept a stale direction

**Found by** the second devices tester, a model.

**How it showed.** With a link that was 3 s late from the start, a survivor was placed 120 m off with an uncertainty of 16 m. Also, 15 s of congestion made a slow gimbal count as late for good.

**Cause.** The round trip entered the uncertainty but no age check, and an image was placed before the telemetry of its exposure had arrived. A gimbal lost its drift allowance whenever it was late, so its drift kept it late.

**Fix.** One link delay, the greater of the position's delay and the round trip, enters each age check and the fault. A gimbal keeps its allowance while it is no later than the link. An image waits for that delay.

**Test.** `autopilot.TestDelayThatOnlyTheRoundTripShowsRemovesTheDirectionAndThenThePosition`, `TestSlowGimbalHasItsDirectionOnlyAfterACongestion` and `camera.TestImageWaitsForTheTelemetryOfItsExposure`.

**Cost.** An image waits for up to 1.5 s. A link that is slow only toward the autopilot removed directions too, until [a later fix](bug-new-round-trip-removes-positions.md). `TestKnownIssueDelayWithoutTimeSyncIsNotCovered` and `TestKnownIssueSlowGimbalStaysLateAfterItsOwnDelay` show what stays open.

**Why a delay without TIMESYNC cannot be measured.** A message has only the autopilot's uptime. An autopilot that booted 3 s earlier behind a link that is 3 s late sends the same uptimes at the same arrival times.
The GPS time in `SYSTEM_TIME` would need a computer's clock that is right to a fraction of a second, which swarmnet does not assume. The only safe answer is no ground position on any receive-only cable.
That was rejected, because such a cable has no place to queue seconds of data, and all of its right positions would be lost.

**Why the slow gimbal stays late.** A clock that runs 2.5% slow and a delay that grows by 25 ms a second give the same timestamps, and the round trips measure only the autopilot.
Keeping the drift allowance while the gimbal is late would erase a true, lasting delay of 3 s within 90 s, and then misplace survivors without a fault.
A drift rate that is learned beforehand would do the same if a growing delay was learned as drift. Neither was built.
