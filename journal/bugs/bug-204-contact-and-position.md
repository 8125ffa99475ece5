# Bug 204: the console shows a rescuer's contact or position wrongly

**Found by** the network tester, a model, with five scripts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A handheld that received nothing, and so could not send a mayday, had the best coverage | Its beacons alone kept the drones' links up | A drone does not report a handheld whose beacon names fewer than five drones and not this one | `route.TestCommandPostShowsContactExactlyIfARescuerHasATwoWayLink` |
| A rescuer with two good links was out of contact | Each drone left the handheld to a nearer one, which did not hear it | The handheld's anchor reports it too | The same |
| A replaced handheld stayed out of contact for ever | The collector deleted no record | It forgets revoked handhelds and drones | `telemetry.TestRevokedDevicesLeaveThePicture` |
| When only broadcasts were lost, the last position kept the age 0 | Probes kept the link up, and nothing renewed what the last beacon had said | After 4 to 16 missed beacons, a packet asks for the latest one over the link | `link.TestLinkThatLosesOnlyBroadcastsStillDeliversNewBeacons` |
| A silent TAK device's last position was published as new every 15 s | The position had no time | It expires when its event goes stale, after five minutes at most | `tak.TestPositionOfASilentDeviceIsNotPublishedBeyondItsStaleTime` |

**Rejected.** Letting only the anchor report would miss a handheld whose anchor changes between two reports. Expiring a beacon's position would have corrected the console, but left a
drone's routes and load frozen in the same way. The two minutes of a browser's position are too short for a TAK device, which chooses its own reporting interval and states it in the stale time.

**A wrong first version** kept the time of the latest beacon in the session. Each renewed session then asked for a beacon, and `TestRebootWithOldPacketsInFlightCausesNoStorm`
failed with 1.56 times the idle control traffic, against 1.47 without the change. The time now belongs to the neighbor.

**Cost.** A handheld can now be in two reports, at about 6 bytes each; the report interval adapts to the same budget. The request for a beacon is a new flag of packet version 5.
While only broadcasts are lost, a position can be 4 to 16 beacon intervals older than the console says.
