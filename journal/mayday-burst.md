# 500 maydays in 10 s on Wi-Fi

**Problem.** [The burst](mayday-broadcast.md#a-burst) collapsed the mesh of 150 loaded drones, and over 1% of the maydays had not reached the post 9 s after the last one.
The earlier entry blamed the unicasts to the post. A temporary count of hops by protocol, each second, showed that they were mostly a symptom.

All runs are `wifi.yaml` with `messages.maydays: [{from_s: 2, to_s: 12, per_s: 50}]`, 13 s of load, 150 jobs and 2,500 messages a second, unless stated. Each is one run in virtual time.

**The roofline.** An entry has about 610 bytes, and a broadcast takes 1 ms at the basic rate. A wave in a burst takes 11 to 15 of them on the mesh, and 300 on access. So 50 waves a second would add 25 points to a mesh that is 44% busy
and collapses at about 66%, and would double the airtime on access. A flood in batches needs 4.5 MB/s on a spanning tree, of the 6 MB/s that the mesh has. The unicasts to the post need only 400 hops a second.
The posts can thus have every mayday at once, and all hands cannot.

## Steps

| Step | Seed | Mesh busy | At the post | What the counts showed next |
|---|---|---|---|---|
| Before | 8101 | 88% after 6 s | Median 364 ms in the third second, and rising | Entries beyond 24 waves a second were flooded, at 1.2 MB/s |
| Entries beyond 14 waves a second wait at their roots | 8101 | 66% after 5 s | Median 137 ms, slowest 2 s; stopped after 7 s | 2,100 urgent hops a second, and 1.4 MB/s of the mission log's repair |
| No escalation of predecessors except to the posts; 15 of 16 comparisons of the mission log wait; [hedges](urgent-tail.md) | 8101 | 55 to 65% | Median 86 ms, slowest 845 ms | The remaining comparisons took 2.4 MB/s |
| The same, without those comparisons | 8102 | **85% after 4 s** | Median 598 ms, 45% over 0.8 s | Hedges, retries and urgent receipts made 3,300 urgent hops a second |
| Hedges merge; receipts are ordinary and retries wait 2.5 s; waves slow down from 50% busy; messages leave more room | 8102 | 49 to 55% | Median 60 ms, slowest 478 ms | Comparisons that had begun before the burst still took 2.4 MB/s |
| The post's budget for repairs falls too; with 200 jobs and 3,333 messages a second | 8103 | 50 to 58% | Median 79 ms, slowest 821 ms | Messages that follow a deferred mayday were late, and closed the flow windows |

The last row but one changed four things at once, and their separate gains were not measured.
