# TAK confirmed a cancellation that it never sent

**Found by** the incident log and TAK tester, a model. A cancelled 911 stayed open for all hands if its rescuer also had a mayday that went only to the post.

**Cause.** A cancellation ended all of a person's maydays, so the fix of bug 122 sent none. It could not repeat the private text to all hands either.

**Fix.** The cancellation lists the directed maydays in `except`. Cancelling everything and sending them again was rejected: a crash between the two messages would lose a mayday.

**Cost.** All hands learn the IDs of those maydays, but not their texts. A program that ignores `except` takes them for cancelled.

**Tests.** `tak.TestCancellationEndsTheAlertBesideADirectedMayday` and `console.TestCancellationLeavesAnExceptedMaydayOpenAndAssigned` failed before the change.
