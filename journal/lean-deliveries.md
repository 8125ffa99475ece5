# Fewer bytes on each hop of a message

**Problem.** On `wifi.yaml` the messages alone saturated both wide channels below 5,000 a second. All runs are `simulate wifi.yaml --seed 9401 --duration 15s --set drain_s=5 --job-rate 0.1 --message-rate 5000`.

## The floor

The mean body has 276 bytes. 65% of the recipients are in the sender's team or nearby, but a team of searchers is spread over the whole area, so 49% of the messages travel about 6 km.
That makes about 4 mesh hops for the mean message, and a floor of 5,000 × 4 × 276 = **5.5 MB/s** summed over all hops. On access the floor is two frames for each message, or four with the receipt and the report.

| Bytes on each hop | 52a536b7 | f0450388 | What changed |
|---|---|---|---|
| Body | 276 | 276 | |
| Envelope, offer and the rest of the content | 82 | 56 | The nonce is derived from 4 random bytes and the associated data. The run's nonce is omitted if the ID has it. A delivery to one handheld has no lists |
| Routing header and seal of the delivery, by the encoding | 57 | 23 | No incarnation, sequence number, tag or position |
| Receipt, with its header | 77 | 38 | The same, and a type of its own without recipient, flags and size |
| Sum | 492 | 393 | The floor is 70% of that, up from 56% |
| Messages that get a second copy | 46% | 3% | The custodian waits up to 3 s for the receipt, instead of 1 s |

| | 52a536b7 | f0450388 |
|---|---|---|
| Messages on both wide channels, with retries | 16.2 MB/s | 11.8 MB/s |
| Delivered of 74,864; p99 | 71,097; unbounded | All; 1,989 ms |
| Mean wait in the mesh radio | 97 ms | 29 ms |
| Frames for each message | 4.57 | 4.56 |

The copies were 1.08 MB/s of payload and are 0.06, which is about a third of the gain. I did not run the two changes separately. Flow control has since added three bytes.

## Why the second seal could go

[The earlier estimate](postponed-copies.md#not-built) rejected that, because it "would end the authentication of offers". But any drone may deliver any envelope with any offer, and a holder takes a receipt for any recipient from any drone,
because ferries and marks need that. The seal thus stopped no member. A handheld still speaks only for itself: its drone checks the origin, and a relaying handheld gets a sealed datagram. Relays now see who writes to whom, as custodians always did.
Each pair of a drone and a recipient also saves two key agreements.

A nonce from the ID alone would save 4 more bytes. A message is sealed again when its predecessor or its run's counter changes, and a later release may encode it differently, so one slip would repeat a nonce under a key that lasts the whole mission.

## Not built

| Idea | Why not |
|---|---|
| The first relay or the recipient's drone as the second holder | Only 3% of the messages still get a copy, and `stored` would need a receipt's round trip anyway |
| Joining the deliveries or the receipts of one pair of drones | 2,400 far messages a second spread over 22,500 pairs, so a hold of 1 s joins about a tenth of them, and saves 23 of their 393 bytes. Links already join all datagrams for one neighbor, and receipts for one holder share a datagram |
| A short reference instead of the ID in a receipt | 1 to 2%, and a receipt would no longer name its message exactly |
| Nothing on the mesh if sender and recipient share a drone | That already holds once the copy is postponed |

The price is that `stored` comes later for a message whose recipient does not answer but is not known to be absent.
