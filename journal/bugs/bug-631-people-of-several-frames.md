# 631: People of a file with several frames were dropped, misplaced or counted many times

Found by an independent test of scans, with concatenated geotagged JPEG frames and no fault.

| It showed as | Cause |
|---|---|
| Twelve frames of a crowd pushed a lone person out of the result, whose ground then read `good` | `truncateDetections` kept the most confident boxes of all frames, and left the footprints alone |
| An incident had only the first 200 people of a report | `fold.maxPeople` was lower than a result's limit |
| A person without a ground position was shown 2 km away | A result had one camera position, and every consumer used it for all frames |
| A hovering camera's one person counted as 40 | The post takes the people of one report as distinct, and the report had one for each frame |
| One output of an external kind stopped all reports of a handheld (part of 625) | The loop that shortens a report had no exit, and `camera_time` had no bound |

## The fix

Invariant: a result lists every distinct person, or else has no footprint at all.

The scan itself matches the ground positions of its frames, with the video tracker's code, and marks all but each person's best box as `repeat`. Reports, counts and
tables use the unmarked ones. A result that is too large omits repeats, then footprints, and people last, in equal shares for each frame. A detection without a ground
position has its frame's `camera`, which the report, the incident, the pages and both GeoJSON exports carry. The report bounds each field that a kind supplies.
That includes a `captured_at` with the offset `+24:00`, which Go decodes but does not encode, and which made the report's body empty.

## Options

- Merging at the post, by frame: it comes too late for the result's limit.
- Removing repeats from the result: programs draw each frame's boxes from it.
- Dropping repeats only on overflow, and merging again for the report: that is not idempotent. Two neighbours whose best boxes are in different frames become one person.
- A first version matched against at most 1,000 people, to bound the work. The seeded test showed that later people then counted many times. Each frame now looks only at the people near it.

## Cost

A file with one frame gains one pass over its detections. `repeat` adds 14 bytes to a box, and `camera` about 55. Stored results have no marks, and count as before.

## Tests

`TestResultListsEachPersonOnceOrMarksNoGroundAsSearched` (seeded, crosses both limits), `TestFramesGiveTheSamePeopleAndGroundAsFilesAsOneFileAndAsAVideo`,
`TestPersonWithoutAGroundPositionHasTheCameraOfTheirOwnFrame`, `TestIncidentHasEveryPersonThatAScanCanList`, `TestReportFitsAMessageWhateverAnExternalKindReturns`.

## Open

- A result of 48 KiB cannot list over about 250 distinct people with positions. It then says so, keeps people of every frame, and marks no ground.
- Without ground positions, a person counts once in each frame, as in separate files. The report says so.
- One file is one incident, even if its people are far apart.
- Not tried: if two results of one image disagree on the ground, the post's export keeps the one with more people, which could hide the person of a correction.
