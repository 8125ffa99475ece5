# A rescuer missed a later mayday, a stop notice or a likely finding

**Found by** the clients tester, a model, who showed the first two in a browser and read the third in the code. Each test failed before its change.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A reopened mayday hid the person's later one, on the page and on TAK | Both show one incident for each person, and took the one that changed last | They take the one that was sent last | `console.TestAlertsListAPersonsLaterMaydayBeforeAReopenedOne`, `tak.TestReopenedMaydayDoesNotReplaceALaterOne` |
| A replaced assignee got no "Stop" if the post acted once more | The page looked only at the last two actions | The notice belongs to the action that ended the assignment | "tells a replaced assignee to stop" in `test/interop/answers.test.js` |
| Beyond 10,000 incidents, a rescuer's log deleted an open likely finding before newer unlikely ones | It deleted by age | Open likely findings go last | `console.TestRescuersLogKeepsALikelyFindingBehindManyUnlikelyOnes` |

The changes have no known cost.
