# Typing judged findings, and the grid did not follow them

The pages tester, a model, found it in Chromium against `swarmnet up`.

## How it showed

Letters typed into a conversation whose field had no focus closed two findings and confirmed three. A verdict went to a finding that the details did not show.
In row 221: Undo erased another operator's verdict, a tile ignored the details and Close all, and a verdict could not be corrected.

## Cause

The keys were handled on the window. A tile kept the incident as first loaded, and after a refusal it took the other operator's version as the basis of Undo.

## Fix

The grid gets keys only while it has the focus. A key for a tile that is out of sight, or beside another incident's details, only reveals it.
Tiles are polled. That alone would let a key overrule a verdict that had arrived a moment earlier, so a tile that somebody else has changed takes none for 1.5 s.
Undo is conditional on the page's own verdict, and restores what was there before. The details always offer the other verdict.

## Cost

An open grid makes one more request for each change of the incident log. Its time is not measured.

## Tests

The tests of keys, undo and the grid in `test/interop/actions.test.js`.
