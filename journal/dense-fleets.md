# The channel map of a dense fleet

**Problem.** The [map's regions](overhearing.md) are 1.9 km wide with seven channels, which suits one drone for each km². 24 drones on 4 km² fit into about four of them. One channel was 81% busy, another 12%, and one unused.

A drone with seven others within 800 m now follows the same map at half its scale, until fewer than seven are within 1,100 m. That needs no agreement: drones that disagree only share a channel less often.
The planner's forecast applies the first rule to its stations.

The runs extend `wifi-two-radio.yaml` with patrolling drones and about 13 handhelds for each, for 16 or 20 s, one run each. Each job comes with about 14 messages.

| Drones; km² | Jobs/s | Seed | Before: on time; message p99; urgent p99 | After |
|---|---|---|---|---|
| 24; 4 | 65 | 12001 | 82.7%; 10.3 s; 1.9 s | 97.4%; 1.6 s; 0.32 s |
| 24; 4 | 65 | 12002 | 76.8%; 13.0 s; 0.62 s | 98.5%; 1.6 s; 0.26 s |
| 24; 4 | 50 | 12008 | 85.6%; 6.6 s; 0.67 s | 90.4%; 6.7 s; 1.1 s |
| 80; 16 | 85 | 12007 | 96.8%; 3.7 s; 0.58 s | 99.6%; 2.7 s; 1.4 s |
| 80; 16, overloaded | 120 | 12007 | 86.4%; 68% delivered; 2.1 s | 94.7%; 46% delivered; 1.8 s |
| 24; 4, on `europe` | 22 | 12007 | 94.5%; 2.3 s; 0.31 s | 77.8%; 4.9 s; 1.1 s |

The urgent p99 is that of the slowest one or two messages, and moves both ways.

**Wrong guess: that smaller regions help with any number of channels.** With Europe's three they lost, so the rule needs seven. The cause was not traced, and four to six channels were not measured.

**Open.** The third row still misses its limits, and was not traced. A fleet of fewer than eight drones, or a much denser one, can still leave channels unused.
