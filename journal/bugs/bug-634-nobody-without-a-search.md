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

Nothing in such a file tells a view that was too high from one that was not, and an empty scene has no object of a known size. So the product cannot know, and must not say "nobody".
`Result.RequireKnownResolution` makes the scan `inconclusive`. It runs where a result is built, where a video's frames are merged, and where any output is parsed, which covers
stored results, drones of an earlier release and external kinds.

| Option | Verdict |
|---|---|
| Keep `nobody_found`, with a warning | Built first. A program that reads `verdict` or `finding` still cleared the image |
| A new verdict | It breaks programs that validate the released enumeration, and tells them no more |
| **`inconclusive`, with that warning** | Chosen. Every released program already treats it as not searched. The warning appears only if nothing else is in doubt, so it still tells such a file from a damaged one |

That changes a documented answer for every plain PNG, TIFF and JPEG without people, and the changelog has the upgrade step.
Tests of damage would now pass on any file without a height, so they compare `GetVerdictIgnoringResolution` or use `nobody-from-40m.jpg`. `TestNobodyFoundNeedsAKnownResolution` shows the fix.

## Busy hosts

A busy host [repeats only a fifth of the results](bug-673-processor-time.md). That delays the discovery of a fault, and does not weaken what follows it: the sweep reads tombstones and not repeats, and an excluded drone's waiting results
are repeated like jobs. `TestEveryWrongResultOfABusyPeriodIsCorrectedOrDoubtedAfterIt` shows that for a fault in one scan of four. It passed without a change.
A fault that only ever strikes results whose repeats were dropped stays unknown. Finding it needs every scan twice, which a saturated swarm cannot do, or an unbounded store of inputs.

## Results that waited for their requester

An independent test of the clients flipped a bit in a drone's memory while a handheld was paused. After the drone's exclusion and restart, its wrong results arrived without a doubt.
The drone knew of its contribution only in memory, and acted on it only at the receipt. Now an exclusion doubts the open jobs at once, a job that was recovered at a restart counts as contributed to,
and one that leaves the drone without a receipt leaves a mark for the sweep. That can doubt a result of a faulty drone's partner, and costs healthy drones one record for each job that they hand over.
`TestResultThatWaitsForItsRequesterIsDoubted` has seven orders of these events, which all failed.

## Corrections from another build

The drones of a job that the handheld took back compared their output with the handheld's, whose build they do not know, and "corrected" it for a different rounding. Released drones do that too, so the handheld has to judge.
It now ignores a correction of its own scan unless that has a person whom it lacks, or denies its "nobody". It also ignores a doubt, which concerns work that was never used. Ignoring all such corrections would lose a person whom a faulty
handheld has missed. `TestOnlyAFurtherPersonCorrectsTheHandheldsOwnScan` shows it.

## Cost

One byte in a tombstone's index record, and one pass over the waiting repeats each second. An exclusion makes the ground of all of that drone's results unsearched, and sends up to 64 corrections a second.

## Tests

`TestExternalKindSaysNobodyOnlyByAnExplicitAndConsistentVerdict`, `TestExcludedDroneDoubtsAllItsResultsAlsoAcrossRestarts`, `TestSaturatedDronesRepeatTheWaitingResultsOfAnExcludedDrone`.

## Open

- Results from before this release have no mark, and are doubted only within the minute. A running `submit --watch` repeats a doubted image only at its next start.
- A drone still excludes only itself.
- A drone forgets its contribution if it becomes the distant third holder of that job and then restarts, all before its exclusion.
