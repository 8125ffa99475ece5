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
| The sender sends a deferred mayday along with a later message | 8103 | 51 to 54% | Median 84 ms, slowest 933 ms, whose sender had no link for 0.9 s | |

The fifth row changed four things at once, and their separate gains were not measured. In the sixth, with a long drain, all hands had the median mayday after 16 s and 99% after 42 s, and nothing was lost.

## Wrong guesses

- That one seed was enough. The third row held on seed 8101, and collapsed on 8102.
- That the reserve for the posts could be added to a path's load. That load also has the waits of the links, so the ordinary messages stayed near 270 a second on an idle mesh. The reserve is now added to the busy share alone.
- That a recipient's request for the mayday, which a later message waits for, would be the cause of late receipts. Sending it unasked saves a round trip and a packet type, but takes 0.9 instead of 0.3 to 0.6 MB/s, and the ordinary messages were no faster.
  It also bypassed the flow window, and grew to 3,800 hops a second. Sent with each submission, it takes up to 1,400 (seed 8111).

## An overloaded swarm

`mass-mayday.yaml --set radio.wifi.profile=three_radio --seed 8121` has inputs of 400 KB that do not compress, and offers about three times the jobs that the swarm carries. The mesh is 66% busy before the first mayday, and each sender has a backlog of throttled messages.

| | Urgent submissions a second | Mesh busy | At the post |
|---|---|---|---|
| A mayday makes its sender's backlog urgent | 900 | 91% | 302 of 497 over 1 s or missing |
| In a burst, only the predecessors to the posts, and the sender makes no repeat for the others | Under 60 | 62 to 75% | Median 96 ms; 9 over 1 s; slowest 2.0 s |

This was found last, because the earlier runs had a load that the swarm carries. The three slow maydays that were traced had waited 0.8 to 1.4 s on their first hop, in a saturated cell.

## The 20 MHz mesh

`wifi-europe.yaml --seed 8104 --job-rate 12 --message-rate 200`, with the same burst. A wave takes about 110 broadcasts there, and reaches the other roots so late that all 50 maydays of the first second were broadcast.

| | Mesh broadcasts in the first second | Mesh busy | At the post |
|---|---|---|---|
| The limits of the wide mesh | 982 | 39 to 49%, collapsed | 263 of the first 324 were over 0.9 s late or missing when the run was stopped |
| Three waves at once, then 1.4 a second; no hedges in a burst | 320 | 29 to 34% | Median 110 ms; 13 of 498 over 1 s; slowest 4.9 s |

All hands then need minutes for 500 maydays, by waves and by repair. That was not run to its end.

## The random trials

`simulate --wifi` has a new fault, 15 to 44 maydays at once. It showed that the log's budget ignored the swarm's size: six drones on a busy 20 MHz channel had 2 KB/s each, and two of 120 seeds were not finished a minute after their faults. One of them had no mayday, only many large entries.
Below 100 drones the budget now grows, up to 20 KB/s. A trial with nine such faults and a log of 48 KB then delivered everything, but had not deleted its entries after a minute (seed 453152 at that time). The fault is therefore drawn at most twice in a trial.

## What stands in the way

- The last mayday reaches all hands after about 40 s, and ordinary messages are late until then: at 200 jobs a second, they fall from 3,300 to about 750 a second, because the reserve lasts as long as the waves. Only smaller entries or faster broadcasts would change that. Of an entry's 610 bytes, about 130 are two signatures, and the wave adds a third.
- A deferred mayday has its third copy only after its wave. The post has it by then.
- The return to the full rate of ordinary messages under a continuing load was not measured. In the one long run (seed 8111), which was stopped 27 s after the last mayday, waves were still being sent, and messages ran at half their rate.
- The receipts of 500 maydays take over a minute to reach all drones, within the log's budget.

The new state is the root's queue of waves, and one flag on an entry. No stored format changed.
