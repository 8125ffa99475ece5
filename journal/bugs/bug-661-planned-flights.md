# 661: Planned flights could not be flown

**Found by** an independent test of outside formats, which applied the autopilots' published rules to the output of `swarmnet plan`. No autopilot was run, then or for this fix.

| How it showed | Cause | Source | Fix |
|---|---|---|---|
| ArduPilot rejects every flight | `NAV_LOITER_TIME` had `null`, which is sent as NaN, in its fourth parameter | `AP_Mission::sanity_check_params` in ArduPilot allows NaN there only for waypoints, take-offs and landings | 0 for ArduPilot. PX4 keeps `null`, because it took the value as a heading |
| 85 of 150 flights outlast a PX4's battery | `RETURN_TO_LAUNCH` flies at the autopilot's own speed | The finder's: PX4-Autopilot issue 20006 | Waypoints lead home at `speed_mps`, and the return item only lands |
| A lead: PX4 rejects long legs | A leg was as long as the distance to the station | `FeasibilityChecker::checkDistancesBetweenWaypoints` in PX4 rejects a leg above `MIS_DIST_WPS`; the finder gives its default as 900 m | Legs of at most 850 m |

The other checks of that `FeasibilityChecker` for a multirotor hold: the commands are supported, the take-off is first, high enough and at home, and no item is below home.

**The hand-over** began at the return item, which would now have been after the whole way home. It now begins with the *return leg*: waypoints without a hold that lead straight to the take-off, before a return or a landing.
`DO_LAND_START` as a marker was rejected, because autopilots also give it a meaning in their failsafes. "The last waypoint before the return item" was rejected, because a survey's last line is still work.

**A late Wi-Fi card** is a separate cause in the same row: see [667](bug-667-regulatory-rules.md).

**Tests.** `flight.TestStationFlightKeepsTheRulesOfItsAutopilot`, on 100 seeded stations for both autopilots, and `autopilot.TestHandOverStartsWithTheReturnLeg`.

**Open.** The hover time leaves out wind, acceleration and the slow last meters of a landing. They come out of the 25% reserve.
