# Messages did not arrive although a path existed

**Found by** the messages tester and the network tester, both models.

| How it showed | Cause | Fix |
|---|---|---|
| A handheld that heard two partitions could not reach the smaller one, not even with its receipts and requests, so a mayday never arrived | Every datagram for a distant node went to the cheapest drone, which is in the larger partition | A drone's beacon names its partition by the lowest drone that it reaches. A handheld that hears several sends such a datagram into each |
| A message to a handheld whose anchor could not hear it took 36 s or never arrived | Beacons kept the link up at the handheld, and another drone kept renewing the record of that anchor | The anchor names such handhelds in its beacons. The handheld then sends one byte over the link, which breaks it |

**Rejected.** Varying the first hop on retries would have to be built into each protocol, and tries five drones of one partition before the other. Answering through the
drone that delivered a datagram does nothing for a first contact. Probing every anchor every few seconds costs airtime in every swarm, also in a healthy one.

**Cost.** A drone's beacon to handhelds has 2 or 3 more bytes, and a few for each unheard handheld. It belongs to packet version 5. Between partitions, and while the
routes converge, a handheld sends up to four copies of a relayed datagram (`route_partition_copies`).

**Tests.** `route.TestHandheldBetweenPartitionsReachesBoth` and `TestHandheldLeavesAnAnchorThatCannotHearIt`.
