# 634: "Nobody" without a search for people

An independent test of scans found that a boat counter's `{"detections": []}` read "no person detected", and that its car became a survivor report. The other two cases were known limits.

| Case | Cause | Fix |
|---|---|---|
| An external kind's list | `ParseResult` supplied a verdict for any kind. That was meant for stored results of the built-in ones | An external output is a scan only with a known `verdict`. One that contradicts its detections never says nobody, and only a search for people has footprints |
| A faulty drone's "nobody" stood on a saturated swarm | The drone doubted only what it still had in memory: one minute, and nothing from before a restart. Its partners repeated its results only in idle time | A tombstone records whether its drone contributed. An exclusion starts a durable sweep that doubts all of those. Partners repeat its waiting results like standard jobs |

## Options

Doubting only the results that no partner has repeated needs a packet for each repeat, or for each dropped one, on channels that are full exactly then. The sweep costs nothing until a drone
is faulty, and then also doubts results that were checked.

## Cost

One byte in a tombstone's index record, and one pass over the waiting repeats each second. An exclusion makes the ground of all of that drone's results unsearched, and sends up to 64 corrections a second.

## Tests

`TestExternalKindSaysNobodyOnlyByAnExplicitAndConsistentVerdict`, `TestExcludedDroneDoubtsAllItsResultsAlsoAcrossRestarts`, `TestSaturatedDronesRepeatTheWaitingResultsOfAnExcludedDrone`.

## Open

- A file without a height still reads `nobody_found`, with the note that its resolution is unknown and without searched ground (`TestKnownIssueFileWithoutAHeightReadsNobodyFound`). Its pixels do not give
  its scale, so the only other answer is `inconclusive` for every file without telemetry, which includes all plain PNG and TIFF files. That would hide the real warnings among them, and was not tried.
- Results from before this release have no mark, and are doubted only within the minute. A running `submit --watch` repeats a doubted image only at its next start.
- A drone still excludes only itself.
