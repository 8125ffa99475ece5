# Detours around a blocked link

## The problem

A trace of each hop of the slowest urgent messages (`swarmnet simulate wifi --job-rate 100 --message-rate 1500 --set messages.urgent_fraction=0.01`, 25 s, seed 1) showed two causes. Neither was among my guesses, which were handovers, stream checks and predecessors.

- **Loops.** A blockage changes no link list, so only the ends of the link know of it. Where the way round was long, the other drones sent the datagram back. It circled through nine drones, three more than its trace remembers, until the limit of 12 detours dropped it. Each retry did the same, for up to 3.6 s.
- **Waiting.** A datagram stayed on a stalled link for up to 0.9 s, probably because each detour cost over 20 hops more, as is common with costs that grow with the fourth power of the distance.

## Chosen: the datagram carries the blocked links

The drone that meets a blocked link writes it into the envelope, and each later drone computes its shortest paths without the listed links. The list is dropped once the path no longer depends on it. An envelope without one has no additional byte. The trees are cached until the routes change.

| | Before | After |
|---|---|---|
| Urgent messages other than maydays, p99 / over 0.5 s, of 390 | 1,280 ms / 12 | 483 ms / 3 |
| `route_dropped_no_progress` | 267 | 0 |
| Forwarded datagrams | 609,145 | 533,173 |
| Message p99 | 3,992 ms | 3,148 ms |
| Jobs on time | 99.09% | 99.92% |

That is one seed. Another run before the change, which happened to meet almost no loop, had a message p99 of 3,180 ms, so the gain is in the bad runs. `detour.go` adds about 120 lines, and no packet type or duration.

## Rejected: hedging

What remains of the tail is the 0.3 to 0.8 s in which a loaded link decides that it is blocked. The commit "Hedge an unacknowledged urgent message on a detour" sent a copy round any link that had not acknowledged an urgent message after 130 ms, at most once a second on each drone. The next commit removes it.

| Seeds 1 and 2 | Without | With |
|---|---|---|
| Urgent messages other than maydays, p99 | 459, 639 ms | 434, 553 ms |
| Their mesh hops | 9,565, 9,892 | 14,906, 16,542 |
| Messages delivered after 3 s of drain | 100%, 99.7% | 95%, 88% |

The copies appear where the channel is already congested, and overload it. [A later version](urgent-tail.md) works.

## Two drones with different lists

A change of timing made the test of the long detour fail. Five seconds after the start of an idle ring, one drone lacked a list that its neighbor had, since an ordinary list waits up to 2 s on each idle hop.
Each routed the datagram through the other, until the limit of detours dropped it. A drone that gets a datagram back from the neighbor that it would choose again now counts that link as blocked.
