# The end of a relay of the gimbal removed all later ground positions

**Found by** the devices tester, a model.

**How it showed.** A gimbal reported its attitude, and the autopilot relayed it for 3 s. No later finding had a ground position, and the fault claimed that gimbals disagreed.

**Cause.** Since the fix of bug 212, each source that was ever heard counted as a gimbal that might carry the camera.

**Fix.** If the only two sources are the autopilot and another component, and they agreed until one stopped, the other is used. Expiring every silent source would give the direction of the wrong gimbal on a drone with two.
The fault now also names a silent gimbal, and signed frames whose timestamps went back.

**Test.** `autopilot.TestSilentGimbalSourceIsIgnoredOnlyIfItWasARelayOfTheOther` and `autopilot.TestFaultNamesATimestampThatWentBack`.
