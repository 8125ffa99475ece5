# End-to-end flow control on a shared channel

**Problem.** An overloaded Wi-Fi swarm did not recover. The [throttle](message-throttle.md) prices a submission by its bytes and the radio's rate, which says nothing about frames on a shared mesh, and its longest interval
still admits 1,250 messages a second. Submissions timed out and were repeated, and senders then delivered around their drones.

The small overload is `wifi-small.yaml` on the profile `europe`, seed 1, for 30 s: 4 jobs and 60 messages a second, and 56 and 940 more from 5 to 15 s. A 50% larger surge at 17429763 still lacked 35% of its messages 60 s after the load,
with 1,260 submissions a second for 598 messages, and handhelds that changed drones 1,615 times.

## Options

| Option | Verdict |
|---|---|
| Longer intervals from the drones | A sender hears of one after 1 to 2 s, by when the swarm has sent seven messages from each of 2,500 handhelds. That is half a minute of the capacity. Not built |
| A window at each sender | One message from each is already several times what `europe` carries. Not built |
| Credit from each recipient | It protects a busy recipient, which requests already do. The mesh between all pairs is the bottleneck. Not built |
| **A window at each drone, freed by receipts, and a stop for the senders whose submissions wait** | It acts within one receipt, needs no estimate of the capacity, and the excess crosses access once |

## Which signal shrinks the window

| Signal | Result |
|---|---|
| The wait of the drone's own frames | Rarely fired. In a collapse a few drones between hidden senders wait 20 s, while the median link waits under 200 ms. Only 68 of 589 submissions a second were held back |
| And each overdue receipt, with a stop for senders whose second copy is slow | Submissions fell from 589 to 227 a second, and their timeouts from 200 to under 50. The slowest urgent percent fell from 19 to 8 s |
| And the busy share of the mesh, which all drones within 5.8 km see alike | Below |

These are 5,000 messages a second on `wifi-two-radio.yaml` for 14 s without jobs, twice its capacity, at 44ae1a9c.

| Busy limit; for a backlog | Relayed datagrams/s | Delivered/s | Mean wait in the mesh radio, ms | Retried packets | Wait of urgent frames, ms |
|---|---|---|---|---|---|
| None | 24,841 | 2,583 | 329 | 46% | 65 |
| 70%; 60% | 27,543 | 2,439 | 256 | 43% | 32 |
| 55%; 45% | 29,915 | 2,189 | 111 | 33% | 13 |

Without a limit the mesh relays less, and delivers more only because near messages pass far ones. 5,000 messages a second on `three_radio` were healthy at 65% busy, so the limit is **72%, and 55% for a backlog**.

I suspected that the backlog's limits starve a mesh that has recovered. They do not. These are `wifi.yaml` with 150 jobs and 2,500 messages a second for 16 s and a drain of 6 s, seed 901, at 369bbdcf.

| Wait and busy limits; for a backlog | Delivered of 40,000 | Jobs on time | Urgent p99, s |
|---|---|---|---|
| **200 ms, 72%; 30 ms, 55%** | 23,344 | 97.8% | 1.4 |
| 200 ms, 72%; 100 ms, 66% | 22,797 | 97.8% | 1.7 |
| 100 ms, 62% for both | 21,607 | 99.2% | 1.1 |

The last is better for jobs, but a healthy mesh at 100 jobs and 1,667 messages a second is already 57 to 60% busy.

## Retries

With the window closed, `wifi-overload.yaml` still sent 2,607 announcements and 1,713 probes a second, because the retry budget allows 64 for each drone and 8 for each handheld. On a contended channel a drone now leaves the delay of one hop between
unanswered retries, and a handheld three timeouts. An answer returns that time. I did not measure this by itself.

## Result

At 52c4f622, with the other layers' changes too, the small overload delivers all 11,195 messages, the last 34 s late, with an urgent p99 of 0.6 s. Jobs get 9.5 a second during the surge, and 81% are on time from 3 s after it.

**The full `wifi-overload.yaml` still collapses.** At 00ba4590, with 8 jobs a second and a surge of 4,700 messages a second for 8 s, 6,091 of 40,203 messages arrive within 24 s, and 36% of the jobs are on time. The windows close to
590 transmissions a second, but the 20 MHz mesh of 150 drones stays 92% busy with 5,812 reroutes and 8,078 relayed directory datagrams a second. It also collapses at 15 jobs and 250 messages a second, so no window can keep it stable yet.

**The throttle remains** for links that share no channel, and for a lagging processor. Its five cases are fitted to overload trials that a window would have to pass anew, and I did not try that.
The change adds `flow_control.go` and one packet type, Wait: without it a sender cannot tell a waiting submission from a lost one.
