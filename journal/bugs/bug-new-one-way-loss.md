# Loss in one direction took a link to its minimum rate

**Found by** the tester of the custody fixes, a model. A link of 20 Mbit/s lost 40% of its packets in one direction and none in the other.
It carried about 30 kbit/s, so a repair was unfinished when the second drone was lost 12 s later, and 11 of 20 stored texts were lost. The same loss in both directions did no harm.

**Cause.** A sender takes loss beyond the radio's own for the drops of a full queue. Its only figure for the radio's loss was that of the packets *from* the neighbor.
With a clean return path, every sample therefore lowered the rate.

**Fix.** `outgoingLossMeter` averages the sender's own losses in samples without a queueing delay. It confirms them as radio loss if drops continue at a third
of a rate that the link has delivered, or near the minimum rate. The confirmed figure does not rise afterwards without a new confirmation, and it decays while the loss exceeds it.
Until a confirmation, the link behaves exactly as before. The packet format is unchanged.

| Share of the capacity in 5 s, mean of six seeds in virtual time | Before | After |
|---|---|---|
| Upload at 40, 50 and 60% loss | 0.06, 0.03, 0.03 | 0.86, 0.84, 0.85 |
| Repairs at the same losses | 0.06, 0.03, 0.03 | 0.71, 0.72, 0.61 |

**Wrong guesses.** The hard case is a token bucket, which drops packets without delaying any.

| Attempt | Why it failed |
|---|---|
| Confirm after the offered rate has fallen to a quarter, and then follow the measured loss | A single sender passed that test while it slowed down to the bucket's rate. Its own drops then raised the figure, until up to 93% of its packets were dropped |
| Compare with the acknowledged rate, and lower the figure only after a sample with drops | At a high figure no sample counts as one with drops, so it never fell |

**Tests.** `TestLossInOnlyOneDirectionDoesNotCollapseTheRate` fails in all of its 24 cases at 35 to 50% loss without the fix. Eight later cases at 60% get 68 to 89% of the capacity. `TestConfirmedOutgoingLossIsRevokedIfALowerRateWouldEndIt` covers the second attempt.

**Cost.** Three or eight senders that share a token bucket can still confirm each other's drops. Their goodput is unchanged, but the bucket drops 20 to 72% of their packets instead of 20 to 68%,
and in the worst case 65% instead of 28%. With the radio model's drop-tail queues and the shared channel, 26 floods of 3 or 8 senders at 0.25 to 20 Mbit/s gave
the same goodput, retransmissions and urgent latency as before, on eight seeds each.
A single sender also keeps a confirmed loss at a token bucket that drops at most 15 points more.

The tester of this fix, a model, found a cost at a very short drop-tail queue too. With 4 to 8 uploaders behind one queue of 3 KB, the dropped share rose from between 31 and 37% to between 46 and 58% at 2 Mbit/s,
and from between 52 and 61% to between 58 and 63% at 500 kbit/s. At least as many jobs finished. A mayday's median latency rose by up to 0.15 s, and the slowest took 2.5 s instead of 1.0 s at 500 kbit/s.

**Still open.** From 70% loss in one direction, an upload gets 2 to 25% of the capacity (`TestKnownIssueExtremeOneWayLossCollapsesTheRate`). A limit above 60% would leave no room for the rise that revokes a wrong figure.
