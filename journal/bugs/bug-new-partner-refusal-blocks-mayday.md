# A partner's refusal kept a mayday from being stored or repeated

**Found by** the messages tester, a model.

**How it showed.** A handheld had used up its quota on two drones, and then reached only an empty third one. Its mayday stayed `queued` for 30 s, and the absent command post never got it.

**Cause.** The empty drone took the mayday's predecessors as ordinary copies, which every partner refused. It ignored their urgent resubmissions, because it already had them.
Only a custodian's own refusal reaches the sender, so the sender saw no reason for a late repeat.

**Fix.** An urgent submission escalates the provisional copy of that message and those of its predecessors. The sender resubmits a predecessor that has already failed at once.
The late repeat no longer needs a refusal: it also follows when the mayday still waits for a predecessor after 3 s of coverage, or when its submissions get no answer. A repeat goes to the front of the urgent queue.

**Test.** `message.TestMaydayEscalatesPredecessorsThatThePartnerRefuses` and `TestMaydayIsRepeatedIfNoPartnerHasCapacityForItsPredecessors` fail without the fix.

**Cost.** A mayday behind queued messages now also gets a repeat on a slow link or under a single drone.
