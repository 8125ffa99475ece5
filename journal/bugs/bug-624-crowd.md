# Bug 624: a mayday reached some handhelds of a crowd after 30 s

**Found by** [the final measurements](../wifi-on-many-machines.md#after-the-work-on-overload): `swarmnet simulate scenarios/wifi-faults.yaml --seed 19001` had an urgent p99 of 22 s. It repeats at d6548b79, but not with another `drain_s`.

**How it showed.** 205 urgent deliveries took over 5 s, and up to 30 s. A trace of each handheld's state refuted the first guess, that they had no drone for that long: **for two thirds of that time they had a link.**

| Cause | Evidence | State |
|---|---|---|
| A handheld that misses the broadcast gets an offer and then a delivery, both in batches. A drone above the crowd delivered no batch for 10 s, while its urgent datagrams arrived | h352 had a link to d82 from 46.2 s. It requested the mayday at 46.5 s, and got it at 57.6 s, as did three others there | Fixed: while a batch to a client is over 1.2 s late, the offers and deliveries of up to 16 urgent entries are urgent. Not during a mass mayday |
| A radio has 128 peers, and callers take those too. 44 of 992 attempts to join the nearest drone succeeded, some of them after its death. A refused handheld is offered a relay by a neighbor, and then keeps its channel | 122 gaps of over 3 s without a link of its own, and up to 19 s | Open |

**Result.** With the fix, that seed has an urgent p99 of 2.3 s, and no urgent delivery over 5 s. Any change alters the whole run, and this one has 2 refusals for a lack of coverage instead of 40.
The pair of runs thus does not show how much the fix gains. It made 150 offers or deliveries urgent.

**Test.** `allhands.TestClientThatMissedAMaydayGetsItAlthoughItsDronesBatchesDoNotArrive`.

## A failed attempt

A relayed handheld that heard a drone well, and had failed to join it, tried another channel at growing intervals (a336504b, reverted by 26a4b3d0). That passed its own tests. On this seed, the gaps of over 3 s rose from 122 to 677,
and two drones with under six clients accepted a tenth of their callers. The relays had damped the storm of joins.

## Open

- Joins collapse when hundreds of handhelds call one drone. The suspect is the drone's responses to callers that have left: each holds a peer's entry until its last attempt. That was not traced.
- Why the batches of that drone were 10 s late was not traced either.
