# A small flow window stayed small on a narrow mesh

**Found by** CI: recovery trial 13019 needed 52 s after a jam, against a limit of 51 s and 19 s before.

**My first guess was wrong.** The failure began with the [repeated news](bug-directory-lost-news.md) of the directory, so I suspected its traffic. That is 6 KB in the whole run, and 14 other seeds of the same scenario
had a median message p99 of 12.5 s without it and 13.3 s with it. The change had only selected another history, in which the mesh collapses for 20 s after the jam.

**Cause.** After the collapse, one drone's window had its idle size of 6, while others had up to 38. With a round trip of 2.3 s it carried half of that drone's load. A window grows with each receipt,
so the smallest grows most slowly: from 6 to 12 in 18 s, although the load of its paths fell from 1 to 0.1.

**Fix.** On a narrow mesh, a window near the idle size may grow up to three times as fast, in proportion to the spare load. Large windows and loaded paths are nearly unchanged.

| | Before | After |
|---|---|---|
| Seed 13019, recovery | 52 s | 40 s |
| 44 new seeds from 24001 and three earlier ones, all on `europe`: mean recovery | 22.4 s | 21.4 s; 20 are faster and 8 slower |
| Those that fail | 13019, 24022, 24081 | 24022, 24081, **24086** |
| `wifi-europe` at 22 jobs/s, seed 24302: job and message p99 | 1,047 and 1,900 ms | 1,029 and 1,945 ms |
| `wifi-overload`, seed 24301, with a drain of 5 s: jobs on time before the surge, and from 3 s after it | 99.7%; 96.6% | **98.3%**; 97.7% |
| The same: messages delivered of 88,860 | 33,262 | **31,080** |

With its whole drain, that run delivers every message, with a p99 of 130 s.

**Open.** The gain is small, and as many seeds fail as before. The collapse itself remains: the large windows overshoot before far receipts return. The last three rows are single runs.
