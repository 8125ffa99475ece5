# Replaying real flights

**Problem.** The public logs are single flights of 2 to 16 minutes on four continents, and a swarm needs 150 concurrent ones
over one area.

| Option | Verdict |
|---|---|
| Project all logs from the scenario's origin | Right only for flights of one mission. Elsewhere the equirectangular projection scales east-west distances by the ratio of the latitudes' cosines: 1.33 for a log from 41° N. Kept for that case |
| Have the importer write one shifted copy per drone | The file would fix the drone count, the area and the seed. Not built |
| Shift in the scenario (`scatter`) | Chosen. One small file serves every size and seed. Each flight is projected from its own start |

A recording that ends is reversed. Looping would teleport the drone, and hovering would make long runs static.

**Checks.** A separate frame parser in Python gave the same position counts and durations for all six telemetry logs. The
same movement exists in two formats twice (telemetry log and GPX; BonnMotion and ns-2), and a test compares the end points.

**Wrong guesses.**

- The BonnMotion and ns-2 files disagreed by 14.14 m, which looked like an error in interrupted movements. The exported
  ns-2 file has a 10 m border on both axes.
- Reading a mission top to bottom gives the wrong route: the real search missions jump over contingency items, such as a
  return to launch at index 4, and several loop for ever. The reader executes jumps, with a bound on time and steps.

**Limit.** A replayed drone files its own future as its plan, which flatters a predictor that uses plans.

## Misread files

Four files were accepted or refused wrongly: two drones in one flight, microseconds read as seconds, a track with one
time, and an offset without a colon. Longer lists of column names fix only those examples, so each flight must now also be
physically possible, which catches the next unknown name. A check of single steps missed spreadsheet serial dates, where
every step is short; the mean speed catches them. A unit cannot be guessed from the step, since 1,000 may be
milliseconds or microseconds, so a unitless column with long steps is an error.

A row that started with a spreadsheet error such as `#REF!` was taken for a comment, and vanished without a warning. It is now an error that names its line.

## Real flights in the simulator, at ac29d00

`swarmnet simulate`, 30 s, a third of `peak.yaml` (50 drones, 833 handhelds, 100 jobs/s, 1,667 messages/s on 6.9 km × 6.9 km),
with `scatter` over seven real flights: five ArduPilot telemetry logs and two DJI tracks.

| Seed | Jobs within 3 s | Job p50 | Job p99 | Message p99 | Stale placements |
|---|---|---|---|---|---|
| 1 | 2,971 of 2,971 | 415 ms | 584 ms | 112 ms | 0.03% |
| 2 | 3,025 of 3,025 | 416 ms | 590 ms | 114 ms | 0.07% |
| 3 | 2,872 of 2,872 | 415 ms | 610 ms | 114 ms | 0.07% |

These flights average 0.1 to 11 m/s and stay within 500 m of their start, against 12 to 22 m/s in `peak.yaml`. Fading, which
is still calibrated to a 40 s mean link lifetime, therefore causes most breaks, and the run is no test of fast geometry.
