# Review of the testbed, the tools and the peers

## Problem

Every published figure passes through the traces, the radio model, the load generator, the checker and the report, and no one but their
author had read them. This review read `internal/testbed`, `tools` and `bench` against the scenario contract, sentence by sentence, and then
against the style rules. The rule for a fix: it may make a target harder, never easier.

## Mismatches that changed figures

### Uniform handhelds did not stay uniform

They walked to random waypoints over the whole area, which concentrates walkers in the centre, where coverage is best. `emulator.md` had
noticed that handhelds were uncovered less often than the design expected, and guessed at the drones' border. The test was to compare walkers
with stationary handhelds: 3,000 of them on `peak.yaml`, mean of seeds 1 to 4.

| Handhelds | In the outer 500 m at half time (uniform: 16.0%) | Uncovered | Drones heard |
|---|---|---|---|
| Stationary | 15.7% | 0.055% | 5.10 |
| Random waypoints, 120 s | 8.6% | 0.012% | 5.29 |
| Random waypoints, 600 s | 3.7% | 0.010% | 5.41 |

| Option | Verdict |
|---|---|
| Walk within a small circle round the start | Nearly uniform, but no handheld moves far, even in a long run. Not built |
| Wrap round the border | Uniform, but teleports. Not built |
| **Legs in random directions, reflected at the border** | Uniform at every time. Chosen |

| Scenario | Before | After |
|---|---|---|
| `peak.yaml`, 20 seeds: uncovered | 0.036% | 0.054% |
| The same: longest time without coverage | 33 s | 69 s |
| `bench/peers.yaml` simulated with 1 message/s, seeds 11 / 12 / 13: jobs on time | 99.66 / 100 / 100% | 99.75 / 99.70 / 100% |

The last row compares two builds that differ in other changes too. A gap of 69 s can cover the whole drain, and the contract then counts the
handheld's messages as a P3 violation. In none of the 20 seeds was a handheld uncovered from 130 to 190 s of the run, the time of the drain.

### Other figures

| Figure | Problem | Fix | Effect |
|---|---|---|---|
| `max_control_fraction` | Aligned seconds, so a burst across a boundary counted half | A second that slides by 100 ms | 1.06 to 1.09% in a simulated storm of 50 drones; 0.83 / 0.95 / 0.91 to 1.00 / 1.13 / 1.06% in the three `peers.yaml` runs above |
| `stale_placement_fraction` | It follows the trace, as the contract says. In a storm it therefore counts the links that the storm raised, which work, and ignores those that it broke | Unchanged. `broken_placement_fraction` includes the events | 1.75% stale and 1.18% broken in the same storm |
| `emulator_lag_p99_ms` | The prompt beacons of an idle drain diluted it. They were 15% of the packets in a run with 15 s of load and 15 s of drain | The worse of the load alone and the whole run | Can only rise |
| Peers | Their load always started at 3 s of the trace, while `bench` starts at 10 s above 30 drones | Both use `Scenario.GetMinWarmUp` | None on `peers.yaml`, which has 25 drones |

## Checks that could not fail, and other faults

Each has a test.

| Fault | Fix |
|---|---|
| `check` passed a run whose `history` directory was deleted: no jobs, no violation | The schedule is a function of the scenario, so the checker now requires every scheduled operation of a handheld that was never down |
| A handheld process that learned the start of load late skipped the overdue operations. The slower the host, the less load it was charged for | They are offered late and keep their scheduled time. The rule above would catch a recurrence |
| The test that no node package imports the testbed ran `go list`. The test cache does not track a subprocess's files: with a forbidden import added, it printed `ok (cached)` | It parses the files itself |
| `bench` failed on a `restart` of a running drone with `disk: stale`. The simulator had its own planning of snapshots, and silently used an empty disk if another drone restarted in between | One `scenario.ListStaleAges` for both |
| The report had no disk figure and no handheld memory, so it could not show whether they are flat | `resources`, and a chart for each |
| `extends: peak.yaml`, as documented, failed outside `scenarios/` | `extends: peak` selects the built-in scenario |
| The peers accepted `allow_late` and all-hands messages, which they do not implement | They refuse them |

Without a test: every storm from the console flipped the same links, and `tools/mutate` succeeded for an unknown mutation name.

## Style

- Four percentile functions, one of them with another rank, are now `percentile.Get`. The routing study's percentiles move by at most one rank.
- Three hand-written worker pools now use `errgroup`. A 3 s simulation of `third.yaml` took 14.3 s of CPU before and 14.5 s after.
- The kill kind of a node, the loss of a ledger and the search for a node's process each existed twice.
- Dead code: `Trace.HasStableLinks` (a second definition of the report's stable links), `GetLinkAge`, `LoadBuiltIn` and `SetDuration`.
- Files with two jobs were split in `report`, `history`, `launcher`, `process`, `simulator` and `bench/peer`.
- `launcher`, `process` and `bench/tunnel` had no direct tests.

## Read and found to match

The margin, hysteresis, loss, delay, budgets and broadcast charging; storms, jamming and partitions; the selectors; Poisson arrivals and
the recipient classes; latency from the scheduled time; the history and report fields; the exit status; the drain.

## Left as it is

| Finding | Reason |
|---|---|
| A job with several attempts counts once in the placement figures, with its last placement | The client API does not show earlier ones. All 2,974 jobs of the simulated storm had one attempt |
| `bench` postpones the load while a node is not ready: to 5.2 s on seed 13 of `peers.yaml`, against 3 s on seeds 11 and 12. The peers then see the trace 2.2 s earlier | The contract requires the wait. Flights, fading and load are the same |
| The peers drain for 10 s, not 60 s | It matters only for a percentile above 10 s |
| The simulator starts its load at readiness, not at 10 s | The wait would add up to 7 simulated seconds to every run. `docs/simulator.md` states it |
| A process that is killed from outside is a recorded fault and a warning, not a violation | Runs on several hosts inject faults that way |
| `channel.timedQueue` and `pool` are hand-written | They run for every packet. `container/heap` allocates for a value that passes through `any`, and `timer.Queue` holds only callbacks. Not measured again |
| `history` repeats the names of the fault kinds | It keeps the checker independent of the scenario package |
| `routing.Swarm`, `harness.World` and `simulator.Swarm` each have a tick loop | They run different layers, and share the clock, the disks and the radio model |
