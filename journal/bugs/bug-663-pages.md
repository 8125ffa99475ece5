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

## Counts that stayed wrong

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A spare drone that ended a team's outage took its refusals, and "Scans on time" omitted them | The collector took a drone's first report as its baseline, because its totals may precede the subscription | A report with outcomes ends with the age of the first. They count if that is within the subscription | `telemetry.TestShareOnTimeEquals…`, which lacked 41 outcomes in its first seed |
| Images, frames and retries that followed their batch's withdrawal counted "with people" | They were submitted without a report, and a withdrawal skipped such jobs | It marks those that show people or are unfinished. A video marks its later frames, and the page repeats the withdrawal after a retry | `labels.test.js`, `clips.TestWaitingFramesOfAWithdrawnVideoSendNoReport` |

The age adds one to three bytes to a report. Earlier releases ignore it, and their reports count as before. Counting every first report was rejected, because a drone's totals can be hours old.
Each later frame of a withdrawn video costs one synced note.

## Small screens and labels

The tests are in `small-screens.test.js` and `labels.test.js`.

| How it showed | Fix |
|---|---|
| Other banners cut off the answer to one's own mayday | The latest answer comes first, and its banner keeps that height, up to 26% of the screen or 112 px |
| A batch's results had 7 px, and the composer covered the tabs | A view scrolls as a whole if its controls do not fit |
| The console's teams were 6,884 px down at 820×1180 with 41 incidents | On a tablet they follow the map. The incident list scrolls by itself |
| Titles had 19 px for a finger | They have 44 px on a touch screen |
| Maydays' labels overprinted each other | A label counts those that it would overlap |
| No list named the phones that were off | The console's alerts do |
| **Show on the map** opened "You" if the viewer stood at the finding | The chosen incident's card comes first |
| The console's notice of a withdrawal had only a title | Both pages name the sender, the image and the position |
| A damaged photo was a black box | It says so, and can be saved |
| The cells of a finished sector read "Not assigned" | They show the tasks that were done before the split, as in the shift report |
| "Not scanned" stood beside "scanned locally" | Only a scanned image says that |
| "The incident has changed" preceded "already has it" | That refusal has only its own text. Its code stays `incident_changed` |
| Errors said "entropy-coded data" and "callsign has 0 bytes" | They say that the image is damaged, and that the callsign is empty |

## Open

- Outcomes are lost if their drone fails before it reports them, which is one interval or a whole partition. They are also omitted if an unheard drone had any before the subscription. No fix was built.
  A handheld that repeats them after a drone's restart would count the reported ones twice. An exact count needs each handheld's totals at the post, and thus new kinds of datagram and a larger budget.
- At 360×340 with a mayday of one's own and one of another, further banners are reached only by scrolling, and a view has about 60 px.
- A damaged crop of a finding is still a black box.
