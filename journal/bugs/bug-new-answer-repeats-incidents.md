# A failed catch-up answer repeated its incidents every second

**Found by** a tester, a model, from the code.

**Cause.** A retry began the incidents again. While one record was unreadable, every part before it was sent each second.

**Fix.** The answer records which incidents it has sent, as it does for the searched ground. The parts after the unreadable record still wait for it.

**Test.** `console.TestAnswerWithAnUnreadableIncidentRepeatsNoEarlierPart` failed before the change.
