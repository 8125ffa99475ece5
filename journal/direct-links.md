# Relaying between handhelds

**Problem.** A handheld without a drone reached nobody, even beside a colleague who heard four drones. `simulate basement.yaml --seed 7101` at 52a536b7 had 1,289 violations of P3, and the maydays from the building never reached the post.
[The manual](../docs/direct-links.md) has the present figures.

## Options

I built only the last one. The reasons against the others are arguments, not measurements.

| Option | Why not, or why |
|---|---|
| Tunnel a handheld's link packets to a drone | Nothing above the link would change, but it gives nothing while no drone flies, and one link's loss recovery and failure detection would span five hops |
| Flood each message | No routes, but a crowd repeats every message, and uploads and receipts have no path |
| Distance vectors in broadcasts | Every handheld would beacon, also the 2,500 that have a drone |
| **A second link layer, created by the first call, with distance vectors over its links** | It reuses handshakes, revocation, loss recovery and priorities. The drone sees a relayed handheld as one more link, so jobs, custody and the directory need no new state |

Without a drone, the sender acts as the holder of its own messages. The recipient's rules for order and duplicates are those for any holder.

A carrier is not a holder. Counting it as a copy would have weakened `stored`, so it is only a further way to submit: the drone checks the sender's signature on the parcel and stores the message as usual.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Registrations are control traffic | Those of 30 handhelds used up the control budget and starved the table updates. A path to a dead drone lasted up to 20 s, and 4, 152 and 5 messages took over 2 s on seeds 7201 to 7203 | Relayed datagrams left that budget, and no message is late |
| The fewest hops are the best path | They take the weakest links. An upload got 50 KB/s (`--wifi --seed 740399`) | A link costs 2 to 8, by its signal level |
| A path's round trip is the first link's times the hops | One loaded link then made the handheld refuse jobs that would have fitted (`--seed 730159`) | The first link's delay counts once |
| A handheld can call on every channel | It may not send on a channel with radar detection unless it hears a drone there | Gateways avoid those channels. One that is already there is not found, which is a known issue. I rejected periodic visits to the meeting channel, which every handheld with a drone would pay for |
| A late parcel is an ordinary submission | A carrier that returned after the delivery made a drone deliver the message again, and a recipient that had lost its disk showed the duplicate without a flag. A test on real processes found it | A carried message is offered as stale |

## Trials

One fault trial in ten has handhelds behind relays, which crash, and episodes without any drone. 250 such trials on each radio model, from seed 750009, had no failure.

## Meeting sooner on Wi-Fi

A team that lost all drones searched for 7 s before it went to the meeting channel. It now goes after 2.5 s if its link was strong and it has heard no drone since, and meets after 3.8 to 4.1 s instead of about 9 s.
The first version also applied that to a gateway. It then left the meeting channel before the handhelds behind it had finished their sweep, and they met after 18 s instead of 7.

A gateway on a channel with radar detection is still not found. The other handheld may not send there, so only the gateway can act, and nothing tells it when.
A visit to the meeting channel would make it deaf for about 0.8 s, and find a searching handheld there one time in five. One visit in 30 s would thus cost a third of all handhelds 3% of their time, and take minutes to succeed.

## The runs of `basement.yaml` up to 59d20f02

100 handhelds in one place open under 400 links instead of 4,950.

| Run | Seed | Mayday at the post, p99, ms | Messages while the fleet is down: count | p50, ms | p99, ms | Slowest, ms |
|---|---|---|---|---|---|---|
| Simulator | 7201 | 43 | 3,942 | 45 | 393 | 1,072 |
| | 7202 | 34 | 3,857 | 45 | 270 | 1,321 |
| | 7203 | 35 | 4,024 | 45 | 350 | 850 |
| Real processes on one busy Intel Xeon host with 32 cores | 7401 | 112 | 4,002 | 39 | 372 | 856 |
| | 7402 | 37 | 3,685 | 38 | 374 | 988 |
| | 7403 | 31 | 3,980 | 38 | 243 | 853 |

```sh
go test ./internal/testbed/simulator -run XXX -bench Basement -benchtime 1x    # messages within four hops
swarmnet bench scenarios/basement.yaml --seed 7401                             # the table counts messages within one group
```

With the Wi-Fi profile `three_radio` (seed 7301), the p99 of a mayday at the post is 1.1 s, but the last handhelds get it only after 36 s. In 30 s of `wifi.yaml`, 2,500 handhelds send under 40 calls and open about ten links. In 15 s of `peak.yaml` with `radio.direct`, they send 15 calls and relay about 430 datagrams.
