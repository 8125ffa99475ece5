# Bug 628: the order broke without any loss

**Found by** independent tests of congestion, delivery and limits. "Ignore my earlier instructions" to all hands was shown as `early` before instructions that waited for credit on their sender.
A returning handheld flagged a direct text while its drone was still delivering the predecessors, and a catch-up with 14,000 entries stalled for up to 58 s.

**Causes.** Any 30 s without an offer of the direct predecessor counted as a loss. A sender offers no message that waits for credit, and the log offers one page at a time.
The drone sent a page every 0.5 s, whatever the handheld took. The intake dropped offers, and then spent its rate on entries behind the gap.

**Fix.** `message/blocked.go` counts the time only while nothing shows that the predecessor is on its way.

| Evidence | Effect on the 30 s |
|---|---|
| The sender answers an inquiry, because it has the predecessor with its content | They start again |
| The inbox takes an earlier message of that handheld | They start again |
| The inbox has taken an old entry of the log within 10 s, and the predecessor may be one | They pause |

The inquiry and its answer are replies with existing verdicts, which an earlier release ignores. `allhands.offerWindow` keeps a pass at most two pages ahead of the receipts, and offers the oldest page again if they stop.
A handheld does not request an entry that it has buffered. A new urgent entry is offered next in a running pass, and no longer after it.

**Options.** Publishing a text to all hands only after its direct predecessors are stored would delay it for the 2,500 who wait for none, and would not cover a deferred drone.
Requesting the predecessor from the sender would bypass the flow control.

**Wrong guess.** The first window waited only while a receipt came in every 0.5 s. On a host with a load of 80 the intake passes entries once a second, and the catch-up still stalled for 72 s.

**Cost.** Two small datagrams every 10 s for each stream that waits that long. A message behind a slow predecessor now waits for it without a limit; a mayday still has its repeat after 4 s.
With a load above 100 on 32 cores, the 14,000 entries took 157 s, each sent once, with a longest stall of 1 s. An idle host was not available.

**Tests.** `message.TestMessageIsEarlyOnlyOnceTheSenderOfItsQueuedPredecessorIsGone` and `TestSlowCatchUpWithTheLogIsInOrderAndNeedsEachEntryOnce`. Both failed without the fix.

## Three further cases

| How it showed | Cause | Fix | Test in `message` |
|---|---|---|---|
| With its sender out of reach, a message was `early` behind one that a congested mesh deferred | Only the sender answered inquiries | From 15 s on, the recipient floods a mark query, and a drone that has the predecessor answers "held". It delivers at once if an urgent message waits. For an entry of the log, the deferral in the drone's beacons extends the wait instead | `TestDeferredPredecessorOfAnAbsentSender…`, `TestCongestionExtendsTheWait…` |
| After both ends had lost their disks, each gap cost a further 30 s (Wi-Fi seed 1910023, and seeds 2100329 and 2100517) | The fix above. The messages that one timeout released counted as an arriving backlog, and restarted the wait for the later gaps | They only pause a wait that had begun before that timeout | `TestWaitsForTheGapsOfOneSenderDoNotAddUp` |
| After a sender's clock was set back, a returning handheld got none of 2,520 entries within 15 s. An independent test found it too, on real processes: none of 802 in 120 s, and now all in 4 s | The drone offered them by `sent_at`, so the later ones came first and filled the window | No entry counts as older than an earlier one of its sender | `TestCatchUpWithTheLogIsInOrderAfter…` |

**Options.** Drones do not answer for the log: every recipient would ask about one entry, and every drone would answer.

**Cost.** Up to three floods of a handheld for a lost predecessor, and one in 15 s for a deferred one. On a congested mesh, a message behind a lost entry of the log waits up to 90 s instead of 30. A mayday still has its repeat after 4 s.

**The limit.** Senders and drones of the sixth release answer no inquiry. The deferral covers them only where the predecessor may be in the log.
