# A handheld in coverage got no message from afar for 100 s

**Found by** a [run of `large.yaml` on 44 stalling machines](../large-after-the-overload-fixes.md#a-second-pair-on-noisy-machines), in which h16343 lacked 65 acknowledged messages.

**How it showed.** The workload follows from the seed, so the messages to h16343 could be listed afterwards. It was sent 127, and exactly 65 came from more than 12 km away. The senders of the 50 in the report are all among those.
The handheld thus worked, and drones outside its vicinity could not find it. The simulator has the same case for h7339 (`--seed 19002 --duration 8s --job-rate 50 --set drain_s=6`), which was traced:

| Time since the start | Event |
|---|---|
| 0.1 and 1 s | The handheld names d283, and then d313, which therefore takes its record for a handover |
| 2.0 s | d313 registers it. The routes are still settling, and each of the two registrations meets a drone without a route. None of d283 has arrived either |
| From 8.6 s | Both rendezvous drones answer that they have no record, and each datagram from afar is dropped |

**Cause.** A handover's registration was not repeated before the refresh, on the assumption that the rendezvous drones have the former anchor. The refresh period grew with the swarm and the anchor's handhelds:
about 130 s in `large.yaml`, and 13 minutes for 100 handhelds at a post. That the real run lost its registrations in the same way is inferred, because its logs are gone.

The invariant: a handheld that has a link to a connected mesh is reachable in bounded time, whatever was lost before. A reading of the directory found two further violations.

| Cause | Fix | Test |
|---|---|---|
| A handover was registered once | It is repeated like any other change, except on a shared channel with one vicinity | `TestLostRegistrationOfAHandoverIsRepeated` |
| The refresh period had no bound | At most 60 s | `TestRefreshPeriodIsBounded…` |
| A drone that missed the one notice of a return had to ask again, but first lookups always preceded repeated ones. One question about an unknown handheld every 2 s starved it for good | First lookups and those of failed datagrams take turns | `TestQuestionsAboutOtherHandheldsDoNotStarve…` |
| A record that won by its epoch took on the age of the one that it replaced. After a restart with a slightly lower epoch (1 in 4,000), the previous run's record could thus stay in force beyond 30 s | It keeps its age | `TestRecordOfAnEarlierRunDoesNotStayYoung` |

`TestHandheldIsReachableInBoundedTimeAfterRandomLosses` draws lost datagrams, forgotten records, handovers, lower epochs and restarts on 36 drones with small vicinities and crowded anchors. Two of its four seeds fail without the fixes.

## Options and wrong guesses

- The change that serves outboxes only when they are due, and the handheld's own state, were the other suspects. Neither is involved.
- **Answers to registrations** were [removed earlier](../idle-traffic.md) for their bytes, and would not cover two rendezvous drones that restart.
- **A flooded question** after two negative answers would be faster, but each enrolled handheld that is switched off would cause floods, and the directory's packets are frozen.
- **Keeping a registration that has no route** would spare two thirds of the losses of a start (1,173 of 1,764), which the repetition repairs 4 s later anyway.

## Result and cost

On that seed without load, the handhelds with a link of which neither rendezvous drone had a usable record were, from 7 to 12 s after the start, 1, 1, 1, 2, 2 and 3. They are now none.
With load, nine messages are undelivered after the short drain. The four that the report prints are for two handhelds that leave all drones' range, and the others were not read. The directory sends 3% more bytes, in 21% more datagrams, and the message p99 is 207 instead of 213 ms.
That run was ready after 6.8 instead of 3.1 s. In a repetition without load, the wait was for one to three drones, whose cause was not traced.
