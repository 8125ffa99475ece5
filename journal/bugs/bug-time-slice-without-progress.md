# A scan's time slice could end before the scan ran

**Found by** the existing test `sandbox.TestInterruptedHandlerContinuesInItsNextStep`, which ran for over 10 minutes on a host with a load of 80.

**Cause.** The child started a slice's timer when it read the step. It has one thread, which runs due timers before the woken handler. A slice that was over by then ended without any progress, and on a busy host that repeated.

**Fix.** A parked handler starts the timer itself, once it runs. The existing test is unchanged.

**Test.** `sandbox.TestEachStepAdvancesAPausedHandlerHoweverShortItsTimeSlice`.
