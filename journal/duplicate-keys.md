# Detecting one key on two devices

## Problem

With one handheld's export on two devices, eight orders all said `delivered`; five reached one device and three the other. Nothing warned. Cloning a
memory card is the obvious way to prepare many devices, so this will happen. The difficulty is that a second device looks like a restart: both are a new
random incarnation of a known ID, and incarnations have no order.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Count a link's changes of incarnation | A crash loop looks the same, and two devices under different drones change no link |
| A start counter on disk | A cloned card has the same counter, and an empty disk restarts it |
| Compare first and last sightings at the command post | A paused drone later reads old packets from its socket, and reports a dead incarnation as current. Any time margin can be exceeded. A mission may also have no command post |
| Flood each start | 2,651 floods at boot, against a relay limit of 20 a second. It misses a device that starts in a partition |
| A causal trace | Chosen |

A node that receives "you, then another incarnation" was running both before and after the other one. That needs no clock and no state at the node.
A drone that hears both devices gets the trace from its own handshakes. For distant devices, drones report 21 bits of each neighbor's incarnation to one
witness drone, and a change starts a probe between the two reporters. A restart costs that one probe.

The witness is the reachable drone with the lowest ID, and `d0` is also the export that is most likely to be copied. Its two copies would each get only their
own neighbors' reports, so a sighting of the witness goes to the second-lowest drone.

## Results

`go test -v ./internal/protocol/duplicate`: 12 drones, 5% loss, virtual time, run once with 60 seeds in place of its three. The time is until both devices show the fault. Without the detector, every case fails.

| Case | Time |
|---|---|
| Handhelds under the same drones | 0.4 to 3.7 s |
| Adjacent drones | 0.3 to 0.6 s |
| Distant handhelds | 0.8 to 11 s |
| Distant drones, also copies of the witness | 0.1 to 6.2 s |
| 40 restarts at random positions, with paused drones | No fault |

`simulate scenarios/peak.yaml --duration 60s --job-rate 5 --message-rate 50 --counters` sent 40 KB of reports in all, and relayed them 2,128 times. That is about one packet per drone in 4 s.

## What I had not expected

Three tests take `route_forwarded` as the hops of the datagrams that they send, because an idle swarm relayed nothing. The reports broke them. The tests are unchanged, and
relayed reports have a counter of their own, `route_forwarded_duplicate_checks`.

A trace proves that two devices ran at once, but not when. In the first version, a drone that had last heard the copy raised the fault whenever the original came back, even long after the copy
had stopped. The fault's duration now counts from the time at which the drone last heard the other device.

## Limits

Both devices keep running. Stopping one could silence the one that is about to send a mayday, and the swarm cannot tell which is the right one. Messages are therefore still
split until somebody acts on the fault.

Copies of the witness split the reports between them. With `d0`, `d4` and `h1` all copied, among 14 real processes on loopback, the console named both drones within 12 s, and `h1`
only after the second `d0` had stopped.
