# The owner's mayday had the handheld's position although a TAK device was elsewhere

**Found by** the fourth clients tester, a model, by reading. The page and `swarmnet send --mayday` take the position from the handheld's status, which preferred the handheld's own fix. The position reports prefer an attached TAK device.

**Fix.** The owner's status now has the same position as the reports. A paired phone's status is unchanged.

**Cost.** While a TAK device reports a position, the owner's status no longer shows the handheld's fix.

**Test.** `tak.TestStatusOfTheOwnerHasThePositionOfItsDevice` fails without the fix.
