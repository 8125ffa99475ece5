# Bug 309: the autopilot is mistaken, not heard or not asked

**Found by** the devices tester, a model. A clients tester, also a model, found the last three rows. The tests are in the package `autopilot`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A camera's heartbeat replaced the autopilot for good | The first component that claimed an autopilot won | Payload types are excluded, and component 1 is preferred | `TestPayloadIsNotTakenForTheAutopilot` |
| A manual landing started no hand-over | Only modes and mission items counted | A disarming starts one, until the next arming | `TestDisarmingStartsAHandOverUntilTheNextArming` |
| Findings had no ground position | The gimbal's attitude was never requested | It is, unless the camera is fixed | `TestGimbalAttitudeIsRequestedUnlessTheCameraIsFixed` |
| `udpout` never connected | Each side waited for the other's first packet | The drone sends heartbeats first | `TestUDPClientAnnouncesItselfAndReadsEveryFrameOfADatagram` |
| Messages from a router were lost | Only the first frame of a datagram was read | Datagrams are joined into a byte stream | The same |
| The return item of a `plan_file` started no hand-over | Only a downloaded plan was consulted | Both uses of the plan share one source | `TestReturnItemOfTheFiledPlanStartsAHandOver` |

`TestRecordedFlights` had the bug in its expectations: three of its recorded flights contain disarmings without a hand-over. It now expects those hand-overs.

**Cost.** A drone that has flown and is disarmed only relays until it is armed or restarted. Images that its camera has not scanned by then wait as long. All of this ran against mocks and recorded logs.
