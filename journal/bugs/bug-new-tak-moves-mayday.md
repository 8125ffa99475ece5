# The TAK gateway moved a mayday to a wrong position

**Found by** the third clients tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| Cancelling a 911 sent the assignee back to the position of the page's mayday | The gateway repeated that position in a new mayday, whose `sender_start` hid the move | A repeated position of the rescuer becomes the present one if the rescuer has moved since its `sender_start` |
| A lost connection sent the assignee to the handheld, 80 m from the rescuer | The handheld published its own fix again, which looked like a move | While its owner has a mayday, it publishes the device's last position with its age, until the handheld itself moves |
| An open console did the same to a connected device | The drones' telemetry has the handheld's own fix, and was newer | A post ignores that fix while the handheld reports a TAK device's position and callsign |

**Cost.** A rescuer who returns to the handheld without the device is shown at the old position until the handheld moves, or the mayday is cancelled.

**Tests.** In `tak`, `TestCancellationRepeatsNoPositionThatTheRescuerHasLeft` and `TestLostConnectionDoesNotMoveAMaydayToTheHandheld` failed before the change.
So did `console.TestTelemetryOfAHandheldDoesNotReplaceThePositionOfItsTAKDevice`.

## Mistakes and gaps in the first fix

An incidents tester, a model, found the first two. Each test, in `tak`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A new mayday moved its sender to where a device had been before it disconnected. The first fix caused this | The handheld kept that position after publishing its own fix. It now discards it | `TestReplacedPositionOfADeviceDoesNotReturn` |
| Without GPS, a mayday after a disconnection had no position | The disconnection erased the last known one. It now only ends its lifetime | `TestHandheldWithoutAFixKeepsThePositionOfADisconnectedDevice` |
| A restart after a lost connection sent the assignee to the handheld | The position was only in memory. It is now stored during a mayday | `TestPositionOfALostDeviceSurvivesARestartUntilTheCancellation` |
| A post did not prefer the position of a device without a callsign | Only the callsign marks a device's position. The handheld's ID now replaces a missing one | `TestPositionOfADeviceWithoutACallsignIsMarkedAsADevices` |

**Cost.** During a mayday, each report of a device that is 30 m or more from its handheld takes one small write.

## A closure and a GPS outage

The fourth clients tester, a model, found both. Each test, in `tak`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| After a closed mayday, every later loss of the device froze the owner's position | Only a cancellation ended the mayday for this purpose. The incident log now decides, once it has applied the mayday | `TestClosedMaydayKeepsNoPositionOfALostDevice` |
| The assignee went to the handheld if that had no fix at the device's last report | Without a fix, no device counted as away from the handheld. The last valid fix now stands in | `TestPositionOfALostDeviceSurvivesAGPSOutageOfTheHandheld` |

My first version also discarded the position of a device that was lost before the closure. Its tester, a model, showed that an overruled or undone closure then sent the assignee to the handheld. That position now stays (`TestClosureKeepsThePositionOfADeviceThatWasLostBeforeIt`).

**Cost.** After such a closure, the owner is shown at the device's position until the handheld moves or a device reports. A handheld's first fix of a run also replaces the position of a device that was lost before it.


## A full disk refused the stored position

The model that wrote the previous fix listed this gap. A restart on a full disk sent the assignee to the handheld, because the position's write used no reserve.
The first position, and each one for which the device or the handheld has moved by 30 m since the last such write, now use the completion reserve, and the store repeats them if it refuses them.
Giving every report the reserve was rejected: a resting device would exhaust it.

**Cost.** On a full disk, the recovered position can be up to 30 m off, and its age is that of the last movement.

**Test.** `tak.TestPositionOfALostDeviceSurvivesARestartOnAFullDisk` fails without the fix.
