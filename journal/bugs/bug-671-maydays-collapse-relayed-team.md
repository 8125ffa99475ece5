# Bug 671: maydays collapse a relayed team

An independent test of congestion sent about 100 maydays during a surge of 20 s, with 16 handhelds behind two weak gateways. The team's later maydays took up to 64 s to the post, and minutes to all hands.

## Cause

1. A relayed handheld hears no wave, so it never knew of a burst. Each mayday made its sender's whole backlog urgent, which has no flow control.
2. The joins then took over 3 s, and the relayed links ended. Each handheld gave its escalated messages to every carrier, and each carrier submitted them over the same gateway.
3. A drone delivered blocked entries of the log again with each offer. The fix of the log's backlog has removed that.

## Fix

- `hasRelayedBacklog`: a mayday on a relayed handheld or a relay with more than eight open messages is held as in a burst. Its predecessors to the posts are still urgent, and other recipients repeat it after 4 s.
- While handhelds give a path to a drone that does not answer, a sender gives only its maydays to a carrier, and to only one. All parcels wait while their first link has a backlog of urgent data.

One simulated seed of the test's scenario, 40 s after the surge:

| Variant | Parcels in the last 10 s | The team's maydays after the surge, at the post |
|---|---|---|
| Only the limit by backlog | 3,144 | None arrived |
| One carrier, for maydays | 121 | 1 of 4 arrived, after 6.3 s |
| Held maydays | 287 | Within 3.6 s, but none at all hands |
| Both, as built | 4 | Within 2.1 s, and at all hands within 33 s |
| Held maydays, and no parcels | 0 | Within 1.8 s. Rejected, because a mayday would be lost with its sender |

I expected the limit by backlog to end the second loop. It sees only the first link, and the queue is at the gateway. A flag for bursts in the join's answer would arrive too late for the maydays that begin one.

## Cost and tests

Behind a relayed backlog, recipients other than the posts may get a mayday as a repeat first. An urgent text has no carrier while its sender has a path whose drone does not answer.
The tests are `TestMaydaysOfARelayedTeamPassItsBacklog` and `TestRelayedHandheldWithoutAnswersGivesOnlyMaydaysToOneCarrier`.

## Open

The relayed links still end and return several times while the surge's backlog drains.
