# A failed start hid damage to the log

**Found by** the tester of the late fixes, a model.

**How it showed.** Three of a handheld's twelve `stored` messages were damaged in its log. Its first start failed, because the radio's address was in use. The second showed no fault
and made no [copy search](bug-new-displaced-message.md), so the recipient never got those three.

**Cause.** The loss was known only in memory, and closing the store repaired the damage that showed it.

**Fix.** A start that finds a loss syncs it to the file `unreported.loss`, which later starts read. The file is removed once the event loop runs and the writes of the start are synced.

| Option | Verdict |
|---|---|
| Let `Close` skip the repair after a failed start | Recovery itself lowers the watermark, and a conversion's writes repair the segment too |
| Open the radio before the store | A start can also fail on the HTTP port, or be killed |

**Test.** `store.TestLossIsReportedAgainAfterAStartWhoseEventLoopNeverRan` fails without the fix.

**Cost.** Two more syncs in a start after a loss. If the file cannot be created, the node logs the loss and starts. This version wrote the file after recovery's own repairs, which was [too late](bug-new-interrupted-start.md).

**A gap in the fix.** The second core tester, a model, saw 3 of 34 starts of a drone hide the loss when its `monitor` address was in use. The drone opened that port on another goroutine, so its event loop could run first.
It now opens the port before the loop starts, as a handheld does. `field.TestDroneWhoseMonitorAddressIsInUseNeverRuns` fails without that change.
