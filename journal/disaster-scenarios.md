# Scenarios for a disaster's faults

**Problem.** Every scenario killed a few drones, loudly. None could destroy a whole neighborhood with its senders, send hundreds of maydays, cut a group off from the drones, or make
a drone faulty in silence. The redesigns of custody and of all hands needed those, and figures from before them.

## The protocol of f8f3d34d

These are from `swarmnet simulate NAME` with the protocol of f8f3d34d and the testbed of 9b4d0ac1, at each scenario's own seed. The three large runs had `--set drain_s=20`.

| Scenario | Result |
|---|---|
| `downburst` | **59 acknowledged messages lost** of 21,136, and none of them young. Jobs 99.79% on time; `acknowledged_p99_ms` 208 |
| `mass-mayday` | 499 maydays. At the post p50 2,858 ms, at all hands p50 2,906 ms, and both p99 infinite: **38,892 of 1.25 million deliveries were missing 20 s after the load.** Jobs 67.3% on time; `acknowledged_p99_ms` 11,994 |
| `gray` | Jobs 95.86% on time (P5 broken), p50 267 ms, 373 refused; message p99 759 ms; `acknowledged_p99_ms` 1,474 |
| `bad-memory` | **285 of 1,257 results wrong,** none corrected. Every job is split, so the faulty drone spoils about a fifth of them and not a tenth |
| `peak`, 8 s, for comparison | Jobs 100% on time, p99 424 ms; message p99 118 ms; `acknowledged_p99_ms` 207 |

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Where does `large_packet_loss` act? | Above the radio, so the link's airtime is spent, and a Wi-Fi radio acknowledges the packet | In the radio model: each model would need its own version, and 802.11's retries would hide the fault |
| How does a real drone see a blank image? | The scan process replaces the decoded pixels by zeros, so a part's output is well formed and merges | Editing the output in the testbed, which would have to know the format of a part |
| How do real processes learn of a gray fault? | As of a link fault, which a restarted process and other hosts already receive | A command of its own |
| Who sends the maydays? | One Poisson process, whose arrivals go to the handhelds in a fixed random order | A process for each handheld, as for other messages: 500 arrivals among 2,500 handhelds would repeat about 50 senders |
| Who counts as a holder for P3's excuse? | Every drone with a `synced` record and no earlier `released`, and at least two of them | The two drones of the acknowledgement: a third copy that survives and never delivers would be excused |
| Is a stale disk a destruction? | No, only an empty one or no return | It may still have the copy, and the history does not say |
| Does a correction excuse a wrong result? | No. It is counted, and stays a violation of P2 | A rescuer has already read "no person detected" |
| What is `acknowledged_p99_ms`? | The time to the acknowledgement over all offered messages | Over the acknowledged ones only, which improves when acknowledgements fail |

**Wrong guess.** A loss of 60 dB looked sufficient for a basement. Traces have no height, though, so the law gives a link within 2 m, and by a rough estimate a drone passes that near to
one of 30 handhelds in about one run of seven. A link with `drone_loss_db` therefore has a distance of at least 120 m.

The checker searched a message's deliveries for each recipient, which is quadratic in the 2,499 recipients of a mayday. It now indexes them.
