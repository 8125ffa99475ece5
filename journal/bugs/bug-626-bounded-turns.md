# Bug 626: unbounded work in one turn of the event loop

**Found by** an independent test of limits, and a review of the design.

**How it showed.** Other rescuers' maydays waited up to 17 s at a post that revoked 500 unused handhelds, and up to 13 s at one that returned to 550 cancelled maydays of one person.

| Cause | Fix |
|---|---|
| Each pair of a message and a revoked recipient built the whole status and looked up the notice | `recordRevoked` takes all of a message at once, and remembers the notices |
| Each cancellation indexed every earlier mayday with every earlier cancellation, and each update every earlier update | A status event adds only itself, unless it brings a new assignee. The headers of long topics are cached |
| The fold and the author compared every mayday with every cancellation | `event.MatchCancellations` is linear |
| A sighting was folded with all of its job, which is all of a program that gives no `job_id` | It is folded only with its copies and withdrawals |
| A transaction had 64 events, whatever they cost, and the queue was strictly in order | It ends after 100,000 links. The history that used them up moves to a second lane, which other events overtake. One refold settles all queued changes of that person |
| After a change of the roster, each assignment searched the whole history of teams, which a test of the operator's tools found | The roster indexes that history once, and the check of assignments yields to a mayday after 250 ms |
| Each waiting copy searched all drones for a distant holder | The drones are ranked once for all copies |

**Options.** Taking authors in turn would be simpler than a second lane, but a repair must apply closures before their maydays, or a blank handheld sounds its siren. Indexing only the maydays that
no earlier cancellation has ended would make the sets depend on the order of arrival.

**Measured** with the two scripts, once each, on a host with a load of over 100 on 32 cores: the slowest mayday took 1.1 s after the revocations, for which the post used 3 s of processor time
instead of 34 to 42 s, and 0.9 s at the returning post. The last cycle cost a recipient 167 ms instead of 330 ms. [Larger backlogs](../check-of-flags-and-backlog-fixes.md) were measured later.

**Cost.** Up to 32,768 cached headers, only with topics of at least 128 events.

**Tests.** `long_history_test.go` in `ui/console`, `TestRevokedRecipientsOfManyMessagesToAllHandsCostOneNoticeEach` and `TestWaitingItemsShareOneSearchForADistantDrone`. They count work and measure no time.

**Two posts sent the same closures.** A standby post sent each extension 15 s after its finding, while the acting post needed 40 s for 3,000. It now waits until none of that post's has arrived for 15 s, and at most 5 minutes.
`TestStandbyPostWaitsWhileTheActingPostExtendsItsActions` shows it with five; the run with 3,000 was not repeated.

**Open.** An event still costs time in proportion to its own person's history, in the replica and in the fold. `BenchmarkMaydayAfterCancelledOnes` measures a mayday after 1,000 cancelled ones.
A quarter of its time went into encoding unchanged incidents to compare them. A direct comparison lowered it from 169, 69 and 60 ms to 90, 50 and 53 ms, in alternating runs on a host with a load of 120.
The rest is spread over reading and folding the whole topic. Removing it needs topics that end with a cancellation, while a late mayday, a lost disk or a damaged record can still change an ended incident. That was not attempted.
