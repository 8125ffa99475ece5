# The owner's mayday had the handheld's position although a TAK device was elsewhere

**Found by** the fourth clients tester, a model, by reading. The page and `swarmnet send --mayday` take the position from the handheld's status, which preferred the handheld's own fix. The position reports prefer an attached TAK device.

**Fix.** The owner's status now has the same position as the reports. A paired phone's status is unchanged.

**Cost.** While a TAK device reports a position, the owner's status no longer shows the handheld's fix.

**Test.** `tak.TestStatusOfTheOwnerHasThePositionOfItsDevice` fails without the fix.

## A silent device's position outlasted a movement

A tester of this fix, a model, read that a silent device's position counts for up to 5 minutes, so an owner who had walked on with the handheld sent the old one.
The status now has the device's position only while that is away from the handheld, and the handheld has not moved by 30 m since the report. The page's text names both sources.

**Cost.** If someone else carries the handheld while the device is silent, the mayday has the handheld's position, as before the first fix.

**Test.** `tak.TestStatusFollowsAHandheldThatMovesAfterItsDevicesLastReport` fails without the fix.
