# Bug 213: a TAK device's map was incomplete or out of date

**Found by** the incidents tester and the tester of the leads, both models.

| How it showed, and why | Fix | Test in `tak` |
|---|---|---|
| A closed finding stayed on the map after a crash, because its UID was stored without a sync | The gateway waits for the sync before it sends the marker | `TestSurvivorMarkerIsRememberedWithASyncBeforeItIsSent` |
| A second device lacked the first one's 911 and markers, because echoes were suppressed by handheld | They are suppressed by device | `TestSecondDeviceGetsTheEmergencyAndTheMarkersOfTheFirst` |
| A pair of surrogate references became U+FFFD, because `encoding/xml` decodes each half alone | The reader joins the pair first | `TestSurrogateReferencesAreJoined` |

Each test named here failed on f086509, with stubs for the functions that it lacks.

**Cost.** New survivor markers wait for one sync, for at most 0.5 s. On a disk that is slower or full they are sent regardless, because a marker is worth more than its later deletion.
