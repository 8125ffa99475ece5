# The slowest urgent messages

**Problem.** The urgent p99 was 0.58 to 1.0 s on Wi-Fi, against a limit of 0.5 s. A temporary trace logged every hop of every urgent message:
`swarmnet simulate wifi.yaml --seed 9601 --job-rate 200 --message-rate 3333 --duration 20s --set messages.urgent_fraction=0.008`.

Of 543 messages, 15 took over 0.4 s. Twelve of them waited 0.3 to 0.55 s at one blocked mesh link: 80 ms for the delayed acknowledgement, and three probe timeouts with their margin for congestion.
Two lost frames on several hops, and one waited 0.9 s for a predecessor whose batch the access radio had lost. None waited for the directory.

## Chosen

- The next hop acknowledges an urgent message at once. If it has not after 60 ms and three round trips, a copy takes a detour.
- A copy ends where it rejoins the path of the original, and a drone hedges at most one urgent message in 16.
- On a shared channel, the sender of an urgent message also transmits its latest eight predecessors.

| Same command | Urgent p99 | Over 0.4 s, of 543 | Message p99 | Hedges |
|---|---|---|---|---|
| Before | 505 ms | 15 | 2,425 ms | |
| After, without the merging | 323 ms | 2 | 2,349 ms | 158 |

[An earlier hedge](detours.md#rejected-hedging) gained little and overloaded the mesh. It waited 130 ms for an acknowledgement that was itself delayed by 80 ms, so it fired on healthy links, and each copy travelled to the end.

**Wrong guess: that a bounded share of hedges is harmless.** The bound is for one drone, and a path has a dozen. In [a mass mayday](mayday-burst.md) the post got nearly every datagram twice, and answered each. With the merging, about as many copies end as are made.

The remaining slow messages meet a handover of their recipient, which takes 290 ms, or lose a frame on access, where no other path exists.

## The last handheld of a mayday

A mayday counts at its last recipient, and on `wifi-europe.yaml` half of the urgent messages are maydays. With `--seed 9602 --job-rate 12 --message-rate 200 --duration 50s` and 25 maydays, three left one handheld waiting for the offer after 1 s.
Each was in a corner of the area, at about −85 dBm, where it decoded two of five broadcasts. The drone now also sends a unicast to its weakest clients, which the radio repeats.

| Unicasts to | Maydays over 1 s at their last handheld | Urgent p99 | Unicasts for each mayday |
|---|---|---|---|
| None | 3 | 1,074 ms | 33 |
| Links below 2.25 MB/s, at most four in a cell | 1 | 1,042 ms | 46 |
| **Below 2.75 MB/s, at most eight** | 0 | 553 ms | 99 |

The unicasts cost jobs where two thirds of the handhelds are weak, as in ruins, so a later commit omits them in a cell whose clients are mostly weak. One of the two corner cells is such a cell, and this table was not measured again.
The last row also has other changes to the 20 MHz mesh. Its slowest mayday went to a handheld that had been without a drone, 16 ms after its new link came up.

## A mayday that the access radio loses

In one run of [the burst](mayday-burst.md) (seed 8111), two of 507 maydays stayed in their handheld's link for 2.0 and 3.4 s. The link worked, but it repeated only the last segment of the lane, at a timeout that doubles.
A handheld now repeats its first two urgent segments every 120 ms. A drone does not, because the post's link carries 50 maydays a second. The same seed then had no mayday over 714 ms. Its timing differs, so a test of the link shows the gain instead.
