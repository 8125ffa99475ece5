# The independent check of overhearing, direct links and the flow window

A model that wrote none of these mechanisms tried to make them lose data or answer wrongly. It found no loss, and these wrong answers.

| Wrong answer | State |
|---|---|
| A rolled-back handheld [refused a finished job](bugs/bug-new-refusal-during-channel-scan.md) on Wi-Fi | Fixed |
| An outcome that a restarted handheld decided itself never had `late` | Fixed |
| A late carrier gave a recipient with a lost disk a duplicate without a flag | Fixed. The field trial `stale_carrier` covers it |
| With several decoder threads, 3 of 15 damaged HEVC clips gave other results in each scan | Fixed: every clip is decoded on one thread again |
| After an upgrade from format 3, a later member got a second copy of a mayday | Fixed. A [restored assertion](test-changes.md#assertions-that-the-earlier-redesigns-dropped) found it |
| A mayday with a damaged record stayed open after its cancellation | Fixed: the cancellation ends the stored incident |
| An incident was derived without its damaged maydays, so a late, earlier cancellation of the intact ones hid a live mayday | Fixed: `fold.FoldDamaged` keeps the live damaged ones as an incident of their own until their records are back. Two options were rejected without a trial: an unchanged stored incident would hide a further mayday, and a placeholder in the ordinary fold lacks the clock and the scopes, which decide the order and the readers |

`test/independent/field` gained trials for relays and carriers among handhelds, and for local scans.

| Run | Commit | Failed |
|---|---|---|
| `simulate --seed 730000 --seeds 300` | 457c137f | 0 |
| `simulate --seed 750000 --seeds 400` | 69abd40a | 0 |
| `simulate --wifi --seed 720000 --seeds 200` | 457c137f | 0 |
| `simulate --wifi --seed 740000 --seeds 400` | 6920d9ce | 5, by delays on a saturated mesh: 740040, 740192, 740200, 740256 and 740288 |
| `simulate --wifi --seed 760000 --seeds 300` | 69abd40a | 1, by a late third copy: 760072 |
| `simulate --wifi --seed 770000 --seeds 200` | 9a06b2ac | 1, by a job copy that circulates after its handheld lost its disk: 770072 |
| `simulate --wifi --seed 780000 --seeds 300` | 1d2f35a4 | 1, by a backlog with Europe's channels: 780216 |
| `simulate --wifi --seed 790000 --seeds 300` | 180bbc60 | 2, with Europe's channels: 790176 by a backlog, and 790200 by slow receipts after bursts of all-hands messages |
| `simulate --seed 800000 --seeds 150` | 58aab6d0 | 0 |

The budget for all-hands traffic costs a small swarm some latency. With 12 drones and 15 maydays a second for 10 s, the p99 of urgent messages was 0.4 s on 9a06b2ac and 1.3 s on 1d2f35a4, in one simulation each.

**Not tried:** real power cuts, the Wi-Fi driver on `mac80211_hwsim`, and the ARM kernels.
