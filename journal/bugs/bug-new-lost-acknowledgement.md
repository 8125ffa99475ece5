# One lost acknowledgement left a stream `queued`

**Found by** a core tester, a model.

**How it showed.** A sender's link broke between a submission and its acknowledgement, and the sender then heard only another drone. That message and all later ones to the absent recipient read `queued`, although two drones had them.

**Cause.** The new drone offered the copy to a member of the first pair, learned that it was confirmed elsewhere, and dropped its own. It reported that as a refusal, at every retry. The first pair never repeated its acknowledgement.

**Fix.** A drone that drops a copy while its sender waits asks its partner to answer that sender. The partner does so only for a confirmed copy, as it would after a submission.

**Rejected.** The dropping drone could acknowledge by itself. It knows only one drone of the pair, and `stored` would rest on a third party's word.

**Cost.** One more kind of datagram, which is sent only with such a refusal.

**Test.** `message.TestMessageIsStoredAfterALostAcknowledgementAndAChangeOfDrone` fails without the fix.
