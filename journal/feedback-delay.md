# Timeouts that follow the feedback delay

**Problem.** On a loaded Wi-Fi mesh each hop holds a datagram for up to 400 ms, so a delivery and its receipt take 0.3 to 6 s. The timeouts came from a node's own best link, or were constants:
the partner delivered after 1 s, the sender after 3 s, and custody verified each copy after 2 s. The drones' estimate of the round trip ignored every sample above 2.5 s.

`TestSlowPathsCauseNoRetriesOnceMeasured` delays five recipients by 0.3 to 1.5 s each way, which no link shows. It now counts no announcement, mark query or ferry poll for 200 messages.

## What each part does

| Part | Why |
|---|---|
| One estimate for each node: the mean plus four deviations of the time from a push to its receipt, up to 10 s | A drone has 33 samples a second, and a recipient has two. With near and far recipients mixed, four deviations still cover about 97% |
| No sample from a receipt that answers an announcement or a request, and none above twice the timeout | Each would contain a timeout, so losses or a paused recipient would raise the estimate without limit |
| A second estimate for urgent messages | Links do not hold them. Half of the ordinary timeout, as before, would have been 2 s |
| Drones state their timeout in one byte of each report and offer | A handheld pushes almost nothing itself. It needs the figure for its own backup delivery, its submissions, requests and stream checks |
| A due retry is checked against the present timeout | The estimate rises after the messages that need it have left |
| A floor of eight times the delay of one hop | In a collapse only near recipients answer, and the estimate stayed low: `wifi.yaml` had 5,871 announcements a second for 5,000 messages |
| An estimate ends after 10 s without samples | A past congestion would delay the retries of an idle swarm for ever |

## Repeated submissions and custody's pings

These are `wifi.yaml` with 5,000 messages a second and no jobs, seed 1, while the mesh itself still collapsed. Other layers changed between the rows, so they show the direction and not each change's own gain.

| Commit | Submissions/s | Of them after a timeout | Pings/s | Repairs/s | Urgent mesh frames/s |
|---|---|---|---|---|---|
| 9c15cbba with the first batching link | 6,351 | 1,436 | 1,930 | 418 | 697 |
| 17429763: nothing is repeated while the link still has it | 5,343 | 286 | 1,591 | 406 | 824 |
| 1141c727: [flow control](flow-control.md), and pings one hop's delay apart | 3,403 | 360 | 1,170 | Under 150 | 443 |

With ed1f4b34 the link's acknowledgements prove life on a contended channel, and surveys wait for a long path. On the working mesh of 7ee91bdb, 3,500 messages a second cause 59 pings a second in the whole swarm.

**Wrong guess.** I first sent every second repeated ping as an urgent datagram, so that holds could not cause a false verdict and the limit of 3.4 s would stay. An urgent datagram is a frame of its own on each hop.
Congestion thus caused pings, which caused congestion, and the repairs did not fall. The pings are ordinary control traffic again, and the verdict takes 3.5 s on a loaded mesh, and longer only on a congested one.

**The limit was 5 s at first.** On a saturated mesh (`wifi.yaml` with 150 jobs and 2,500 messages a second for 14 s, seeds 2 and 3, 54b23d09), 10 s cut the announcements from 11,347 and 12,587 to 6,695 and 6,515.
The messages delivered within 8 s of the end rose from 29,069 and 28,628 to 31,307 and 30,391.

**A contended channel adds half to the estimate.** At 100 jobs and 1,667 messages a second (12 s, seeds 2 and 3, 369bbdcf), that cut the announcements from 649 and 804 to 355 and 344, and message p99 from 2,922 and 3,554 ms to 2,914 and 3,205.
The cost is that the one message in 20,000 that is really lost waits up to 10 s.

**Not built.** A timeout for each recipient from its path cost, which would repeat a lost message to a near recipient sooner.
Stream checks and run witnesses needed no change: only a message that is over 10 s old causes a check, and a run costs one datagram for each of its first six drones.

`partnerDelay` (0.7 s) and the sender's 3 s remain as lower limits, so fast links behave as before. The new durations are `feedbackLifetime`, `maxFeedbackTimeout` and `maxHeldDelay`. There is no new packet type.
