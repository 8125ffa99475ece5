# Findings above ordinary messages

**Problem.** A survivor report was an ordinary message. After the link storm of `wifi-faults.yaml`, it waited with the texts behind its sender's credit and its drone's window, for up to 57 s.

**Decision.** A third rank, between urgent and ordinary; [the manual](../docs/messages.md#the-path-of-a-message) has its four rules. The sender derives it from the content type, so no stored record changes.
One new flag of the submission tells the drone. An earlier release ignores that flag, and the sender's own delivery to the post then still applies.

| Option | Verdict |
|---|---|
| Make a report urgent | Rejected by reading. Reports would take the disks' and the drones' reserves for maydays, and `reports.yaml` has 300 a second |
| A stream of their own | Rejected. It breaks the order of a person's messages, and a withdrawal could overtake its report |
| First in the window, but within it | Rejected. In a collapse the window is full of messages that take 7 s, and it shrinks as they end |
| **Slots beside the window, a byte budget for the urgent class, and the sender as an early backup** | Built. The four rules were measured only together |

## Measurements

All are simulated on seed 12001, from the submission of the image to the post's disk.

| | a851817e | With the rank |
|---|---|---|
| `wifi-faults.yaml`, the reports that were sent: median; slowest | 5.7 s; 57 s (74 reports in 90 s) | 0.58 s; 1.96 s (45 in the first 46 s) |
| `wifi-small.yaml` on `europe`, 10 jobs and 1,200 messages a second: the report's p50 | 1.35 s | 0.67 s |
| `reports.yaml` for 8 s: p99 of findings; of other messages; of urgent ones | 730; 136; 84 ms | 620; 136; 86 ms |

With the [new window](recovery-search.md), one report of 77 in the whole `wifi-faults.yaml` then took 31 s, as the radar began. The sender had delivered it only once, and now does so three times. The slowest of 79 then took 3.0 s, at 06a05d14.

The last row is from the first version, which took the urgent class on every link. Links that share no channel transmit that class twice, so it is now used there only behind a queue.
I found that because the first version failed `TestGrayFaultsShowInTheReport`: its five jobs on lossy links became too fast for the test's ratio.

**The report's own p99 stays infinite in `wifi-faults.yaml`.** It counts each refused job that asked for a report as a finding that never arrives, and 7 to 8% of the jobs are refused there. Only the jobs' admission can change that.
