# An accepted job failed after ordinary restarts

**Found by** the jobs tester and the record tester, both models.

| How it showed | Cause | Fix |
|---|---|---|
| A handheld that restarted after the deadline failed 22 of 50 jobs whose results of 40 KB existed | Both drones answered every query with the whole result, and all jobs shared one window of 1.2 s | A drone announces a result above 256 bytes. The handheld fetches each from one drone, 96 KiB at a time, and fails no job that has a source |
| A restarted drone without a neighbor finished a job and never sent the result | Only its memory knew that two drones had stored the input | Grants and fetches carry the accepted pair |
| After an upgrade, a job lay on two drones that lacked its kind | Custody chooses partners without regard to kinds, and the restarted handheld had no input to place again | Such a drone pairs with a neighbor that offers the kind |
| One crash failed a job beside an idle drone | A new attempt always needed two drones | An accepted job may run on a drone without a neighbor |

A link that had just become slow also filled up with probes and repairs of chunks that were only queued. A stream now repairs at most 32 chunks in its
first round, twice as many in each further one, and probes less often while it has a backlog.

**Cost.** Reports, grants and offers have new fields, so the packet version is 5. After a restart, a large result needs one more round trip.

**Tests.** These fail without the fixes: `TestRestartedHandheldCollectsLargeResultsOverASlowLink`, `TestResultsAreFetchedFromTheOtherDroneWhenOneDies`,
`TestRestartedDroneWithoutANeighborPresentsItsResult`, `TestAcceptedJobMovesToADroneWithItsKindWithoutItsRequester` and `TestAcceptedJobRunsOnADroneWithoutANeighbor`
in `job`, and `transfer.TestLinkThatBecomesSlowCarriesFewRepairsAndProbes`.
