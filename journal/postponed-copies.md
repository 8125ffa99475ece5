# Fewer datagrams and frames for each message

**Problem.** A message took five datagrams on access links (submit, `stored`, deliver, receipt, `delivered`), each a frame with a link acknowledgement, and four between its two drones. The target on Wi-Fi is six frames in all.

The runs are `simulate wifi-small.yaml --duration 15s --job-rate 0 --set 'messages.maydays=[]'`, seed 1, unless they name another load. Each table compares builds that differ only in the stated change.

## Confirmations wait for another frame

No delivery waits for a receipt or a report, so those use `mesh.ClassDeferred` on the handheld's link. The link layer does the waiting, because only it sees the relayed deliveries and acknowledgements that they can join.

| At 33b225fe | Frames for each message | Bare link acknowledgements/s | Message p50, ms |
|---|---|---|---|
| Ordinary class | 9.37 | | 200 |
| Deferred, reaching 0.5 s at a channel that is 35% busy | 8.79 | 1,850 | 197 |
| **Deferrals and link acknowledgements reach their limits at 10%** | 6.66 | 670 | 197 |

I expected to merge `stored` with the receipt in the protocol. Deferred reports already share a frame if they are under 0.5 s apart, and the next change removes most `stored` reports.

## No copy for a message whose receipt comes first

| At 17429763, before the directory by lookup | Custody datagrams/s | Mesh KB/s | Bytes written, KB/s | Frames for each message | `acknowledged_p99_ms` |
|---|---|---|---|---|---|
| Copy at once | 3,900 | 1,689 | 4,410 | 8.95 | 587 |
| **Copy after 1 s without a receipt** | 1,080 | 1,271 | 3,650 | 8.78 | 1,081 |

It saves a quarter of the mesh's bytes, and almost no frames: the holds adapt, so the mesh sends as many frames with less in each. Bytes are what limits the mesh of 150 drones.

| `wifi.yaml`, 3,500 messages/s for 10 s, 7ee91bdb | Copies avoided | Airtime of messages between drones | Message p99, ms | `acknowledged_p99_ms` |
|---|---|---|---|---|
| **1 s** | 55% | 1.24 | 2,705 | 2,331 |
| 3 s | 76% | 1.14 | 2,680 | 3,901 |

`stored` tells a sender that it may leave, so 8% of the airtime was not worth another 1.6 s. Links that do not share a channel copy at once, as before.

The fault trials had no shared channel then. A throw-away build that postponed every ordinary copy passed the seeds 8,102,000 to 8,102,299. The model in `model/` is unchanged: a postponed message is a submission
that the drone has delivered and may still lose, and it confirms nothing but receipts.

## Not built

| Idea | Why not |
|---|---|
| The first relay keeps the second copy | A postponed message has crossed that link before it is copied. Only far messages get a copy, and it is one of their 7 to 13 hops |
| Shorter headers | Each hop carries about 276 bytes of body, 76 of envelope, 57 of routing header and 77 of receipt. Dropping the second encryption of a delivery and every redundant field would save an estimated 11%, and would end the authentication of offers |
| Joining the receipts of one drone's handhelds | A pair of distant drones has one receipt in 10 s |
| Partners among near neighbors | The mesh now selects only four to six near links, and custody already chooses among those. Preferring the fastest of them changed nothing: message p99 2,913 and 3,552 ms instead of 2,922 and 3,554, at 100 jobs and 1,667 messages a second on `wifi.yaml`, seeds 2 and 3 |

With all layers at 52c4f622, `wifi-small.yaml` at its full load for 20 s takes 5.85 and 5.76 frames for each message on the seeds 2 and 3. That count includes beacons, retries and the signals of jobs.
On 150 drones at 100 jobs and 1,667 messages a second it is 11 to 12, because the beacons, the signals of jobs and the maydays to all hands are divided among fewer messages. 5,000 messages a second alone took 5.4 at 7ee91bdb.
`peak.yaml` for 10 s (seed 41, 00ba4590) keeps an `acknowledged_p99_ms` of 210, with a message p99 of 128 ms. The change adds one duration, `maxCopyDelay`, and one flag in a submission.
