# The pages hid maydays or claimed what did not happen

**Found by** an independent trial of both pages in Chromium. The tests are in `test/interop`.

## A stray position blanked the map

One image from another continent moved the console's map to an empty grid, also after **Fit**. The fit centered on all points, and its scale has a minimum.
Both maps now fit what lies within 100 km of the median device, and say if they leave something out. The mission's origin was rejected as the center, because it may be configured far away. Test: `visibility.test.js`.

## A burst hid the new maydays

At 1366×768, four pinned groups shared a third of the height, so the new maydays had 29 px. **OK** advanced one cursor over cancellations that were never visible, and all open maydays had one rank.
Each group now has the height of its first card, **OK** dismisses only the cards that were on the screen, and a new mayday ranks above a handled one. With four groups the incident list gets 180 px less. Test: `visibility.test.js`.

## Wrong claims

The tests are in `claims.test.js`.

| How it showed | Cause | Fix |
|---|---|---|
| "Scans on time" read 100% where 51% were | The collector dropped a drone's first report after a restart or a silence, which has the refusals of the outage | Those outcomes count when they arrive, so the charts show them as a peak. Also `telemetry.TestOutcomesOfOutagesAndRestartsCountOnce` |
| A video read "withdrawn" although the request had failed | The card believed the browser's own list, and nothing repeated the request | A saved queue repeats it, and a banner shows it until the handheld confirms |
| Withdrawn images counted "with people" | The summary and the listing did not know withdrawals | `withdrawn_count` and the filter `withdrawn` |
| Other teams saw only the handheld's position in a phone's mayday | The last fix went only to the team and the post | The mayday carries it as `sender_start`, and the card shows both |
| A closure showed the sender's own words in green | The subject stood in for a missing answer | A warning says to send it again if help is needed |
| A removed hazard named only its author | The fold kept the content of the edit before | `removed_by`, on the console and in the shift report |
| Unusable videos were not counted | Only jobs were | They count under "no result", and follow "Latest batch" |
| An import put a sector over its own cells | Only open sectors were compared | It omits a sector whose cells exist, and the deleted sectors of an export |
| A lake counted as search area without a word on the task | An outline has one ring | The description, which cells inherit, names each hole |

## Open

- Outcomes are lost for the console if their one datagram goes to a drone that then dies, or if the post has never heard that drone before.
- A hole still counts in a sector's area, and can get a cell.
- The last fix of a phone is on the card, but not on another team's map or in TAK.
- Images that are uploaded after their batch was withdrawn send no report, and count "with people".
- Of the small faults of layout and wording, only the heading "Teams and tasks" at 1024 px is fixed.
