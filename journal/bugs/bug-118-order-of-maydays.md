# Bug 118: maydays and cancellations had no order across restarts

**Found by** the incidents and messages testers, both models, in seven scripts. A late cancellation ended a newer mayday, a late original
moved a mayday back to an old position, and a cancelled mayday stayed open.

**Cause.** The log ordered a person's messages by arrival, or by the sender's wall clock across a restart. It dropped a mayday that a repeat had
overtaken, and a cancellation ended only one incident.

**Fix.** The sending handheld adds `after`, the person's latest mayday or cancellation of each earlier run. An incident stores its maydays in
that order and derives its text and position from them. Every handheld keeps the cancellations, and each ends all maydays that precede it,
whichever arrives first. A counter was rejected, because a restored backup reuses its numbers and a new mayday would count as cancelled.

**What cannot be known.** Two messages have no order if the sender lost its disk between them. The clock then decides, and a cancellation ends only
maydays that have already arrived.

**Cost.** A mayday carries up to eight message IDs more, and causes one more small write.

**Tests.** `console.TestCancellationEndsOnlyTheMaydaysBeforeItInEveryArrivalOrder` and `TestCancellationEndsAReopenedMaydayAndALaterOne`.
`TestRandomHistoriesConverge` checks 100 histories against their true order; it also passed once with 1,200 histories of 24 operations.
Each test named here failed on f086509, with stubs for the functions that it lacks.

**An outdated script.** The tester's `cancelled_mayday_stays_open` looks for the cancellation's repeat in `deliveries`, and times out since [repeats have their own list](bug-203-repeat-in-the-inbox.md).
A copy that also reads `repeats` passed on the real binary. `console.TestRepeatOfACancellationEndsItsMaydayInEitherArrivalOrder` has its case, and fails if the log ignores an early cancellation.
