# 634: "Nobody" without a search for people

An independent test of scans found that a boat counter's `{"detections": []}` read "no person detected", and that its car became a survivor report. The other two cases were known limits.

| Case | Cause | Fix |
|---|---|---|
| An external kind's list | `ParseResult` supplied a verdict for any kind. That was meant for stored results of the built-in ones | An external output is a scan only with a known `verdict`. One that contradicts its detections never says nobody, and only a search for people has footprints |
| A faulty drone's "nobody" stood on a saturated swarm | The drone doubted only what it still had in memory: one minute, and nothing from before a restart. Its partners repeated its results only in idle time | A tombstone records whether its drone contributed. An exclusion starts a durable sweep that doubts all of those. Partners repeat its waiting results like standard jobs |

## Options

Doubting only the results that no partner has repeated needs a packet for each repeat, or for each dropped one, on channels that are full exactly then. The sweep costs nothing until a drone
is faulty, and then also doubts results that were checked.

## A file without a height

Only the text output and the page's card said that the resolution was unknown. The API, CSV, GeoJSON, a video's card and the example client gave an unqualified "nobody".
The result itself now has that warning, which the released documents tell every client to display, as for a `weak` view. It adds 88 bytes to such a result.
`TestNobodyAtAnUnknownResolutionHasAWarning` shows it, and the case "no height" of `TestVerdictAndQualityFollowTheGroundResolution` now expects the warning.

The verdict stays, because nothing in such a file tells a view that was too high from one that was not:

| Option | Why not |
|---|---|
| `inconclusive` for every such file | That is every plain PNG, TIFF and JPEG without people, also from a camera on the ground. Damaged files would no longer stand out, and the released documents give `nobody_found` for them |
| A new verdict | Programs that follow the released enumeration would take every such file for one that was not searched |
| Estimate the scale from the pixels | An empty scene has no object of a known size |

## Cost

One byte in a tombstone's index record, and one pass over the waiting repeats each second. An exclusion makes the ground of all of that drone's results unsearched, and sends up to 64 corrections a second.

## Tests

`TestExternalKindSaysNobodyOnlyByAnExplicitAndConsistentVerdict`, `TestExcludedDroneDoubtsAllItsResultsAlsoAcrossRestarts`, `TestSaturatedDronesRepeatTheWaitingResultsOfAnExcludedDrone`.

## Open

- A file without a height still has the verdict `nobody_found` (`TestKnownIssueFileWithoutAHeightReadsNobodyFound`); see above.
- Results from before this release have no mark, and are doubted only within the minute. A running `submit --watch` repeats a doubted image only at its next start.
- A drone still excludes only itself.
