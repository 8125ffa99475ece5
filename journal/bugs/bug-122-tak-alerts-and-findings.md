# Bug 122: TAK dropped, ended or revived emergencies, and hid findings

**Found by** the incidents tester and the tester of the leads, both models, in eight scripts.

**Cause.** The gateway kept its own set of alerts and its own repeat filter, and neither followed the incident log. The lost markers had three further causes.

| Case | Change | Test in `tak` |
|---|---|---|
| A 911 after a closure was dropped, a repeat reset the status, and a cancellation revived a closed alert | An alert lasts only while the log shows its mayday open, and the raising device is told of the closure | `TestAlertFollowsTheIncidentLog` |
| A cancellation ended the page's mayday | That mayday counts as a further alert | `TestCancellationLeavesTheMaydayOfThePageOpen` |
| One device deleted a survivor marker for all | Such an event is not relayed, and the device gets the marker back | `TestDeviceCannotMoveOrDeleteASurvivorMarker` |
| A marker that moved during a listing hid all older revisions | The sent revision is kept for each marker | `TestNewConnectionGetsEveryMarkerWhileAnOldOneMoves` |
| Findings without a position were omitted silently | The most probable open ones are sent, with a notice for the others | `TestNewConnectionGetsTheMostProbableOpenFindingsWithoutAPosition` |

Each test named here failed on f086509, with stubs for the functions that it lacks.

**What the first fix missed.** The clients tester, a model, moved an alert 55 times and cancelled it, which ended the page's mayday again. An incident keeps 50 maydays,
and had dropped the page's. It now keeps the first and the latest of each source and channel. The same trimming lost texts where a person's maydays had different
channels. `tak.TestMaydayOfThePageOutlastsAnyNumberOfAlertUpdates` and `console.TestMaydaysBeyondTheLimitKeepEveryTextOnce` failed before that change.

**Cost.** An alert waits for the log to apply pending messages, for at most 2 s. After that it is sent regardless.
