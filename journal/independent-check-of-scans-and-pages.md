# An independent check of scans, phones and pages

A tester who wrote none of the changes used them on real processes, and read their code. Each fault below has a test that failed before its fix.

## Faults

| What happened | Cause | Fix, and the rejected option |
|---|---|---|
| An image from 800 m without a GPS fix read "no person detected" | The height was part of a camera, and a frame without a position had none | The frame keeps its unlocated camera. The first fix dropped the laser's distance, and so stated 0.08 m per pixel for ground 600 m away |
| So did a view of the horizon from below the takeoff point | No height meant no resolution | The horizon needs no height |
| An oblique view without a direction stated 0.08 m per pixel | "Straight down" is the best case, not a bound | The resolution counts as unknown. `inconclusive` was rejected, because no video of a Mavic 2 or Matrice 300 states a direction |
| A video with another flight's `.SRT` file marked that flight's ground as `good` | Only detections carried the mark "unverified" | Such a frame searches no ground. A start time matches by chance once in 90, so a file that is too short is now unverified too |
| A frame that UDP lost was no gap | ffmpeg only warns, and decodes on without an error | The warning counts as damage |
| **Withdraw all** on a card of two findings also withdrew a third, of another card | A repeated command adds earlier jobs to its batch, and the pages list those under their first batch | The pages send `shared=false`. Removing the membership was rejected, because `swarmnet withdraw` must cover its whole command |
| A job's `source` took any text, and equal sources are one sighting | The name invites a camera's name | It must have the form of a frame's |
| A team's newest guest got the team's messages for ever | The 12 hours counted from that guest's own message | They count from now |
| A marker's fields and patients were on neither page | The pages read `incident.fields`, and the API has `incident.marker.fields`. The page's own type declaration had the same error | Corrected, with the missing browser test |
| Of 450 cancelled maydays the console showed 200, and **OK** dismissed all. A rescuer read "20 maydays have ended". 200 later endings hid an assigned finding's withdrawal | Limits of one request were shown as counts | The pages load every ending since the last dismissal. The rescuer's banner says "20 or more" |
| A HEIC or TIFF picture was an empty card | Every `image/` type went into an `img` element | It is offered as a file |
| A TAK event with `encoding='latin-1'` closed the connection | The table of names has only `latin1` | Names are also tried without separators, and an unknown one is read as UTF-8 |

A handheld that loses its disk still forgets its used callsigns. That is a known issue.

## What held

- The 290 validation images, and 100 copies of 25 of them in four palettes, have the same number of each verdict as in the previous release. Three of the 13 real camera files became `inconclusive`, and each shows the horizon.
- Of ten pictures from ffmpeg's test sources, five are `not_thermal` and five `inconclusive`. None has a survivor.
- After an upgrade from the previous release, `--watch` and a keyed `submit` scanned nothing again, and a late `.SRT` file reopened no withdrawn finding. The earlier guest and the used callsign were known.
- A phone's receipt followed only its own acknowledgement, and survived a kill of either handheld.
- 450 maydays from phones gave one banner with the right count within 6 s, on `swarmnet up`.
- All 16 browser tests of persons and notices failed with the earlier pages.
