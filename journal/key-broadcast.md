# A revocation at the peak load

**Problem.** One revocation at the load of `wifi.yaml` left [33% of the jobs on time](versions.md#a-bulletin-at-the-peak-load). The table of wrapped group keys has 40 bulletins and 48 KB, and went to each of 2,500 handhelds as unicasts.
It also delayed the revocation itself, which shared its queue: half of the drones had that only after 6.9 s.

```sh
go run ./tools/revocation-study -set seed=12001 -set duration_s=12 -set drain_s=3 scenarios/wifi.yaml    # -at 100s for no revocation
```

The command post's handheld publishes after 1 s. Times are the median and the last node, in seconds. Each row adds to the one above.

| Step | Jobs on time | Revocation at drones | Own key at handhelds | Whole table at handhelds | What it showed |
|---|---|---|---|---|---|
| No revocation | 98.9% | | | | |
| Before | 37.4% | 6.9; 11.2 | 5.7; over 14 | 10.6; over 14 | |
| Drones broadcast the table to their handhelds, and flood it among themselves as urgent unicasts | 68.9% | 0.4; 1.6 | 1.9; 4.8 | 4.3; 13.7 | The mesh collapsed, with 10 s of queue. Every link also made a new handshake, and lost its third radio meanwhile |
| Only a beacon key that the revoked device has had is replaced. The flood is bulk | 64.2% | 0.5; 0.6 | 2.1; 5.7 | 4.7; 10.9 | 18 MB in small frames still collapsed the mesh. The drones got the table from each other's access broadcasts instead |
| A drone passes the table on once it is whole, by a comparison | 83.0% | 0.4; 0.5 | 4.5; 8.8 | 8.3; over 14 | 9 MB and 500 urgent packets a second. Bulk on long links had 444 drops a second |
| Instead, a few drones repeat each bulletin as a broadcast on the mesh | 94.9% | 0.4; 0.5 | 2.7; 4.9 | 4.9; 10.1 | 43 broadcasts of each: they waited 0.9 s in the radio, so no drone heard another's in time |
| **Those take the video category, after a random delay of up to 1.5 s** | 95.8% | 0.4; 0.4 | 2.3; 4.4 | 4.4; 10.0 | 17 broadcasts of each |
| For comparison: the drones get the table without any airtime | 96.8% | | | | The rest is the cost on the access channels |

The first two rows after the baseline revoked an unused ID, and the later ones a searcher. The interval of the broadcasts was 100 ms. It now follows the busy share, from 30 to 150 ms,
and a handheld whose comparison is in progress, as after a handover, no longer gets each further bulletin as a unicast.

## Choices

- **The link's bulletin packet carries the broadcasts.** It already carried enrollments and revocations, and every release applies it, so no format changes. The tables are signed, and their secrets are wrapped. An outsider learns the members' IDs, which their packets show anyway.
- **A handheld's own bulletin is a unicast.** A drone's 17 handhelds need about 8 different ones, whose broadcasts would take as much airtime, and 5% of them would be lost.
- **The rule for sealing stays:** a handheld uses the new key once it has the whole table. Sealing as soon as its drone has the table would let the rest follow over minutes, at almost no cost. But a handheld that lost its
  drone in those minutes would have to choose between a key that its recipients may lack and one that the revoked device has.
- **Tables of up to two bulletins, and links that share no channel, keep the comparisons,** which are faster there.

## Wrong guesses

- That the handhelds' copies were the problem. They were half of it. The mesh at this load has no room for even one unicast copy to each drone within a few seconds, because flood links include long ones.
- That a longer delay of the handhelds' comparisons would gain. Spreading them over 30 s instead of 4 s gave 96.2% instead of 95.8%, and left 17% of the handhelds without the table after 14 s.

## Results

| Scenario | Seed | Load | Jobs on time; without a revocation | Revocation at the last drone; at 99% of the handhelds | Own key, last | Whole table: median; last |
|---|---|---|---|---|---|---|
| `wifi.yaml` | 12011 | 60 s | 99.33%; not run | 0.15; 0.2 s | 6.4 s | 6.4; 14.0 s |
| `wifi.yaml`, before that day's changes of the jobs | 12002 | 30 s | 96.1%; 97.4% | 0.3; 0.5 s | 6.0 s | 6.2; 13.5 s |
| `wifi-europe.yaml` | 12004 | 20 s | 89.7%; 99.5% | 0.3; 0.45 s | 9.9 s | 8.4; 15.9 s |
| `wifi-small.yaml` | 12004 | 20 s | 99.9%; 100% | 0.1; 0.2 s | 1.1 s | 0.6; 2.7 s |

A revocation thus costs 60 to 110 jobs. That is within one point of a minute's jobs on three radios, and three points on Europe's channels, where 50 drones share each access channel.
A message to all hands from a handheld that has the whole table, such as the publisher, waits at each recipient until that has its own key.

Handhelds of the previous release apply the broadcasts, but compare their set after each. With that behavior on all 2,500, the first table's run had 86.1% of its jobs on time, and all got their keys. That was imitated in today's source, and not run with the released binary.
