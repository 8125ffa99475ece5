# One refusing neighbor slowed the repair to an intact one

**Found by** the messages tester, a model.

**How it showed.** Two drones held 16,000 messages, and one neighbor was handing over. One holder was destroyed, and the other 7 s later. In 3 of 11 runs, 1,290 to 2,454 `stored` messages were lost.

**Cause.** A copy counts as refused once it skips a neighbor whose offers are suspended. Such a copy paid a whole token of the repair budget, also for its offer to an intact drone. That allowed 128 copies per sync.

**Fix.** Every first offer of an acknowledged copy shares a token. The trial interval already limits the offers to a drone that refuses.

**Test.** `custody.TestNeighborThatRefusesRepairsDoesNotSlowTheRepairToAnother` leaves 3,867 copies unconfirmed after 5 s without the fix. `TestNeighborThatRefusesRepairsGetsOnlyTrialOffers` still passes.

**Cost.** None is known.

**Other option.** The tester proposed to mark a copy only if no candidate is left. The copies that had really been refused would then have stayed slow.

**Wrong guess.** The first test used bodies of 20 bytes and passed without the fix. It fails with 250 bytes.
