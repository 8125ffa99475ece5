# A pause of 6 s slows a delayed link for minutes

**Found by** a network tester, a model. After a handheld was stopped for 6 s during an upload over a link with 100 ms of delay, 47 of its next 50 jobs were refused.
The fix for [bug 310](bug-310-link-seeds.md) had introduced this.

**Cause.** Timestamps wrap after 8.6 s, so an acknowledgement that had waited over 4.3 s in the socket seemed to have a negative delay. The baseline of the incoming
direction adopted it at once, and then rose by only 10 ms a second. The sum of both baselines bounds the window, which therefore stayed near its minimum.

**Fix.** A negative sum is impossible, so it now discards that baseline.

**Test.** `link.TestDelayedLinkRegainsItsRateAfterAPauseOfAnyLength` pauses each end for twelve durations from 3 to 15 s. Seven cases carried under 2% of the capacity before the fix.

## A pause of almost one period

The reviewer of the tests, a model, ran that test on other seeds. It failed on 23 of 40: five seconds after a pause of 8.3 to 8.5 s, the link still carried only 5 to 69% of its capacity.
The wrapped delay was then too short by less than the round trip, so the sum stayed positive.

**Fix.** A node knows how late its own tick is. If that exceeds half a period, it takes no delay sample from the packets of that tick. It still accepts their data and acknowledgements.

**Test.** `TestPauseOfAlmostOneTimestampPeriodLowersNoBaseline` fails without this, and the first test now passes on 60 of 60 seeds. **Cost.** None was measured.
