# A preemption at the start looked like a suspend

**Found by** the existing test `host.TestClockSkew`, whose clock was 1.4 ms ahead once on a busy host.

**Cause,** by reading the code. The suspended time is the difference of two clocks, and is too low if the thread is preempted between them. That is harmless except in the first reading, against which the next one counts as a suspend.

**Fix.** The first value is the highest of four readings. The existing test is unchanged.

**Test.** `host.TestPreemptedFirstReadingIsNoSuspend`.
