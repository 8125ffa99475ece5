# 671: A window with a backlog stayed small after an outage

**Found by** an independent test of congestion. After one outage of 12 s, 36 drones on Europe's channels no longer carried 20 messages of 12 KB a second, on a channel that was 23% busy.

**Causes.**

1. A calm window returned to its idle size only if no submission waited. With a backlog it grew by a fraction of a message in each round trip, so it had a second stable state.
2. A message above 8 KiB is announced and requested, which takes two round trips, but was overdue after one. Each overdue receipt counts as congestion.

**Fix.** The invariant is that a backlog never makes a calm window smaller than an idle one. An announced message gets two timeouts.

| Simulated, seed 1, 3,304 messages in 160 s | Undelivered at the end | Median latency |
|---|---|---|
| Before | 820 | 26.8 s |
| With the floor alone | 251 | 9.8 s |
| With both | 65 | 4.7 s |

**Tests.** `message.TestWindowWithABacklogReturnsToItsIdleSizeAfterACongestion` and `TestAnnouncedMessageIsNotOverdueAfterOneRoundTrip`.

**Further states.** [A search](../recovery-search.md) found more, and replaced the rule for the paths.
