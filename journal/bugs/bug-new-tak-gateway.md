# Further faults of the TAK gateway

**Found by** two clients testers, both models. Each test failed on f086509, with a stub for a function that it lacks.

| How it showed | Cause | Fix | Test in `tak` |
|---|---|---|---|
| A handheld with TAK could not restart on a full disk | A failed write of the data packages ended the start | It raises the fault `tak`, and is retried | `TestGatewayServesWhileItsDataPackagesCannotBeWritten` |
| A 911 was lost if the device disconnected at once | A failed write ended the session before its input was read | Reading continues for up to 10 s | `TestEmergencyBeforeADisconnectionIsRelayed` |
| Chat to the post's color went to the own team, and a marker could not be addressed to another team's phone | Every color meant the own team, and that phone's callsign was not resolved | Both resolve to the announced contacts | `TestChatAndMarkersReachContactsOutsideTheTeam` |
| A device moved a survivor marker for everybody | It was relayed as an ordinary marker | The device gets the marker back | `TestDeviceCannotMoveOrDeleteASurvivorMarker` |
| Every repeat of an unchanged marker was relayed | Its later stale time counted as a change | It does not while the earlier time suffices | `TestRepeatedMarkerWithALaterStaleTimeIsRelayedOnce` |
| An edit that reverted another person's within a minute was dropped | It was compared only with the connection's last relay | The filter forgets a UID when the device gets another edit | `TestEditThatRevertsAnotherDevicesEditIsRelayed` |
| A device kept its owner's closed 911 after a reconnection | One alert of the device suppressed all events of the incident | Only an incident with nothing but that device's alerts is suppressed | `TestDeviceThatReconnectsIsToldOfTheEndOfThePagesMayday` |

**Cost.** With a damaged authority file, the handheld now starts and its gateway refuses TLS connections. Before, the start failed.
