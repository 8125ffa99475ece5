# The pages hid maydays or claimed what did not happen

**Found by** an independent trial of both pages in Chromium. The tests are in `test/interop`.

## A stray position blanked the map

One image from another continent moved the console's map to an empty grid, also after **Fit**. The fit centered on all points, and its scale has a minimum.
Both maps now fit what lies within 100 km of the median device, and say if they leave something out. The mission's origin was rejected as the center, because it may be configured far away. Test: `visibility.test.js`.

## A burst hid the new maydays

At 1366×768, four pinned groups shared a third of the height, so the new maydays had 29 px. **OK** advanced one cursor over cancellations that were never visible, and all open maydays had one rank.
Each group now has the height of its first card, **OK** dismisses only the cards that were on the screen, and a new mayday ranks above a handled one. With four groups the incident list gets 180 px less. Test: `visibility.test.js`.
