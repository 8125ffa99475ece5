# Without GPS, drones that stayed got copies for a ferry

**Found by** the existing test `simulator.TestMessagesCrossAPartitionWithoutGPS`, which failed with 1,956 extra copies against a limit of 1,674 after unrelated fixes had changed the timing.

**Cause.** The first guess was a regression, but 843f9177 exceeds the limit on two of six seeds too. Any drone with a predicted risk of isolation of 0.1 got every waiting message, also after the real ferry had shown itself by leaving.

**Fix.** Once a carrier has left and returned, any other drone needs a risk of 0.25. The test is unchanged, and gives 1,601.

| Seeds 31 to 46 | Extra copies, on the 15 seeds without a miss | Seeds above two copies for each message | Seeds with a missed ferry |
|---|---|---|---|
| Before | 24,943 | 8 | 1 |
| Once a carrier has left | 21,834 | 4 | The same one |
| **Once it has returned too** | 24,372 | 7 | The same one |

The second row was the first attempt. It failed `TestOnlyFerriesInReachCountTowardTheLimit`: of several drones that leave for good, the later ones got no copy. The third gains only 2%, and most of that on the test's own seed.

**Open.** Seven seeds still exceed the limit, so the test can fail again after a change of timing. In the test's own seed, the rest are drones that come close to isolation inside their valley, with risks of 0.5 to 0.8.
