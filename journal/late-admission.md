# Admitting a job on its progress

**Problem.** A job was admitted as soon as two drones had stored it. On a starved processor its estimate was wrong by a factor of up to 30, and up
to 7.4% of the admitted jobs failed.

**Choice.** A plan only lets a job upload. A job that is behind its plan stays refusable until just before the refusal timeout, and is then
judged on fresh forecasts ([architecture](../docs/architecture.md#admission)).

## An unfinished upload on a shared channel

| Option | Seeds on which `TestOverloadedSharedChannelCarriesAdmittedJobs` or `TestLongDeadlinesDoNotLowerTheGoodputOfAnOverload` fails |
|---|---|
| One query, a decision at its answer, and the slip counted four times | 4 of 8 |
| A second query, and the decision in the last turn | 3 of 28 |
| The same, and the handheld extrapolates the rate of both its uploads | 4 of 28 |
| **The same, with the slip counted once** | 0 of 20 |
