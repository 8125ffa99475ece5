# A question stopped the alarm, and a message out of sight was marked read

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

No siren sounded while the question of Close all was open. In a window of 1366×650 with five maydays, the chat was 24 px high and marked its messages read.

## Cause

`confirm()` stops all scripts; the pages used it for every question. A message counted as read if its list was not hidden.

## Fix

Both pages ask in a `<dialog>`, whose Yes is guarded against a double tap. The maydays give way to an open chat down to 200 px. A message is read only
if the screen shows it with nothing over it, which also covers a tablet that has scrolled the chat away.

## Cost

None was measured.

## Tests

"sounds a mayday while a question is open" and the test of the low window in `test/interop/actions.test.js`.
