# A drone on Wi-Fi kept a handheld's former anchor

**Found by** a random test of crashes and partitions, which was then weakened to accept 10% of outdated records. An audit of the tests listed that.

**How it showed.** After about one partition in 40, up to six of 16 drones named a former anchor until the handheld moved again. Their datagrams took a detour.

| Cause | Fix |
|---|---|
| News takes only the flood links. One that had failed unnoticed, or that the two ends ranked differently for a moment, lost it, and the link that replaced it did not get it | A link that becomes a flood link, also after a break, repeats the changes of the last 8 s in an anchor list |
| After a handover during a start, both anchors' first news were anchor lists, which do not replace each other | A drone that has announced a record announces each change of it, however it learned of that. The former anchor thus sends the full record along the path of its list |
| A registration left a record at a drone, the handheld moved back, and the two changes merged into no news | The same rule. That drone's announcement is answered with the newer record |

## Options

The test is `TestLostDirectoryUpdateIsRepaired`, here with more seeds of six partitions each.

| Option | Seeds with a record that is outdated for 10 s |
|---|---|
| Before | 3 of 20 |
| News is repeated where link lists are: around an urgent list, and after a hold | 3 of 60 |
| The same, and the former anchor announces | 3 of 120 |
| News is repeated on each new flood link | 1 of 120 |
| **The same, and every drone announces** | **0 of 120** |

A periodic comparison with a neighbor was not built. It would repair any gap, but the anchor lists of 2,500 handhelds take 5 KB, and a digest needs a new packet. A gap that remains costs a detour, and no [delivery](bug-directory-lost-registration.md).

## Cost

`swarmnet simulate scenarios/wifi-europe.yaml --seed 9603 --duration 30s --job-rate 15 --message-rate 250 --set drain_s=5`, one run each:

| | Directory's payload | Control for each drone | Message p50, p99 | Jobs on time |
|---|---|---|---|---|
| d6548b79 | 6.2 MB | 4,554 B/s | 343, 1,406 ms | All |
| Repeating first announcements too | 7.5 MB | 4,778 B/s | 352, 1,392 ms | All |
| Repeating only changes | 6.9 MB | 4,698 B/s | 351, 1,428 ms | All |

`TestNewsOnTheFloodLinksReachesEveryDrone` again accepts no outdated record.

On `wifi-small.yaml` for 30 s, seeds 7701 to 7703, all jobs are on time before and after. The message p50 is 218, 216, 238 ms against 209, 204, 241 at d6548b79, and the p99 641, 723, 660 against 609, 681, 679. Those builds differ in other fixes too.
