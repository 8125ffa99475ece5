# Measuring the final code: two hosts, and what failed

**Problem.** The first runs of 38f553b were worse than the published figures of the first release (8d4021a), and eight of 27 had violations. That was either
a regression or the host, a virtual machine that shares its processors.

| Option | Verdict |
|---|---|
| Repeat each run until its lag is low | Selects the good runs, and cannot exclude a regression |
| Publish only the shared host | Ten of its 27 runs measure the host, by the contract's own limit |
| Alternate both commits on a dedicated host, and publish both hosts | Chosen: [performance.md](../docs/performance.md) |

## Old against new, alternately

Each cell is 8d4021a → 38f553b.

| Scenario, seed | On time, % | Job p99, ms | Message p99, ms | Urgent p99, ms | Largest drone, MB | Lag p99, ms |
|---|---|---|---|---|---|---|
| `peak` 101 | 100 → 99.99 | 672 → 633 | 171 → 152 | 167 → 108 | 73 → 58 | |
| `peak` 102 | 99.97 → 99.95 | 627 → 625 | 146 → 147 | 120 → 104 | 65 → 54 | |
| `peak` 103 | 99.94 → 99.93 | 627 → 636 | 142 → 146 | 125 → 117 | 67 → 54 | |
| `peak` 84, 11 minutes | 99.95 → 99.94 | 636 → 631 | 170 → 148 | 163 → 112 | 104 → 69 | 3.1 → 3.0 |
| `mixed-faults` 81 | 99.30 → 99.78 | 1,338 → 798 | | | | |
| `mixed-faults` 82 | 99.61 → 99.72 | 1,247 → 1,049 | | | | |
| `mixed-faults` 83 | 99.60 → 99.64 | 1,191 → 1,159 | | | | |
| `mixed-faults` 114 | 99.69 → 99.71 | 1,000 → 991 | | | 81 → 72 | 3.4 → 3.3 |
| `capacity` 111 | 84.64 → 94.10 | ∞ → ∞ | 569 → 422 | 515 → 375 | 92 → 78 | 46 → 29 |
| `capacity` 112 | 98.93 → 97.78 | ∞ → ∞ | 238 → 723 | 183 → 679 | 78 → 75 | 17 → 22 |
| `capacity` 113 | 98.81 → 99.83 | ∞ → 927 | 267 → 172 | 267 → 160 | 81 → 65 | 17 → 5.5 |
| `crash` 121 | 99.91 → 99.90 | 647 → 639 | 154 → 151 | 124 → 112 | 68 → 56 | 3.7 → 3.1 |
| `storm` 121 | 99.91 → 99.90 | 639 → 688 | 152 → 238 | 134 → 199 | 75 → 59 | 2.9 → 5.5 |
| `split-custody` 121 | 99.92 → 99.89 | 745 → 745 | 162 → 161 | 137 → 122 | 79 → 63 | 3.5 → 3.7 |
| `hotspot` 121 | 99.93 → 99.91 | 744 → 728 | 147 → 146 | 131 → 109 | 88 → 68 | 3.3 → 3.4 |
| `hotspot-overload` 121 | 85.42 → 85.24 | ∞ → ∞ | 149 → 158 | 123 → 114 | 108 → 91 | 3.3 → 3.8 |
| `single-radio` 121 | 99.78 → 99.72 | 1,252 → 1,292 | 254 → 275 | 196 → 184 | 77 → 63 | 3.0 → 2.9 |

Job latency is unchanged, and memory and the urgent p99 are lower. The scenarios of seed 121 have one pair each, which cannot show a small difference. In
`capacity`, the only run that passed was the one whose virtual CPUs hardly waited for the hypervisor (2 s, against 35 to 59 s in the five that failed).
Short warm-up runs preceded each series and are not counted; on cold machines and with a drain of 3 to 5 s, several of them had violations, on both commits.

Two counts are worse, and their causes were not isolated:

- `executed_twice` in `split-custody` rose from 73 to 93. The first release had 64 to 71 on three other seeds, and 38f553b has 83 to 88, so it is not noise.
  It costs 4 s of compute in a run of 7,200 s, and no second result. The suspect is c48b4cd, which places a job again when its holder loses the mesh.
  One run without leases, for comparison, had a lag of 74 ms and was discarded.
- `no_coverage` refusals rose in all six pairs of seed 121, by 4 to 7 of 35,850 or more jobs, and from 88 to 117 in eleven minutes.

## Failures that needed an explanation

**A burst of refusals after ten minutes.** The first long run had all 39 of its late refusals between 595 and 599 s. I suspected a timer of ten minutes that fires
on every node at once. There is none, and a second run of the seed had its episodes at 362 and 566 s instead, while the host was at most 5% idle. On the
dedicated host the seed had none. The run's lag p99 was 10 ms, so a percentile over a whole run can hide a stall of a few seconds.

**A refusal after 15 s.** In `mixed-faults` seed 114 the independent checker flagged one job of h2444, which was open at that handheld's restart at 50 s. By the trace, h2444 had no
drone in range until 56.5 s, and it refused about 2.2 s later. That is the documented [recovery](restarts.md); the checker does not read the trace. Its rule was left as it is.
On the shared host, such jobs also exceeded the checker's limit by up to 0.3 s in the cases that it printed, in the three `mixed-faults` runs, whose lag was 35 to 80 ms.

**Jobs with no outcome.** Two runs of `mixed-faults` had one each. They were scheduled 31 and 7 ms before their handheld was killed, and never accepted.

**A browser test.** It waited for the button "Show earlier reports" to disappear, which happens at the click, when the label becomes "Loading…". A search for the same
defect found more waits that another state could satisfy, and a real bug: the rescuer page lost a click if it replaced the button between press and release.
That fix changes one script of the page, and is the only change to the product after 38f553b.
