# The first key on a new page of the review grid did nothing

**Found by** a run of `.ci/run`. "judges a page of crops with one key each" in `test/interop/findings.test.js` then failed in 4 of 50 further runs.

**Cause.** A key only reveals a tile that is out of sight. The grid returned to its top only if the empty list was rendered between two pages. When the next page arrived sooner, the grid stayed
scrolled by 125 px or more, so its first tile was hidden. I first suspected the new rule that the grid needs the focus; a trace of the key handler showed the scroll offset instead.

**Fix.** Loading a page scrolls the grid to its top. The unchanged test then passed 48 of 48 runs. Those ran under a load that also makes the failure rarer, so the trace is the better evidence.

**Cost.** None.
