# The TAK gateway moved a mayday to a wrong position

**Found by** the third clients tester, a model.

| How it showed | Cause | Fix |
|---|---|---|
| Cancelling a 911 sent the assignee back to the position of the page's mayday | The gateway repeated that position in a new mayday, whose `sender_start` hid the move | A repeated position of the rescuer becomes the present one if the rescuer has moved since its `sender_start` |
| A lost connection sent the assignee to the handheld, 80 m from the rescuer | The handheld published its own fix again, which looked like a move | While its owner has a mayday, it publishes the device's last position with its age, until the handheld itself moves |
| An open console did the same to a connected device | The drones' telemetry has the handheld's own fix, and was newer | A post ignores that fix while the handheld reports a TAK device's position and callsign |

**Cost.** A rescuer who returns to the handheld without the device is shown at the old position until the handheld moves, or the mayday is cancelled.
That position is only in memory, so a restart of the handheld still publishes its own fix.

**Tests.** In `tak`, `TestCancellationRepeatsNoPositionThatTheRescuerHasLeft` and `TestLostConnectionDoesNotMoveAMaydayToTheHandheld` failed before the change.
So did `console.TestTelemetryOfAHandheldDoesNotReplaceThePositionOfItsTAKDevice`.
