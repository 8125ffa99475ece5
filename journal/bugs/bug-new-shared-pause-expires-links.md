# A pause of all nodes ended their links

**Found by** the jobs fixer, a model, in [a trace of `long_stalls`](bug-304-surge-with-stalls.md).

**How it showed.** Links went down at the end of a stall. Three drones and two handhelds that were stopped together six times for 3 s counted 41 expiries.

**Cause.** Probes are counted, but a link's expiry compared the clock with its latest packet. The first node to resume took its own pause for its neighbors' silence.

**Fix.** Expiry counts only the time in which the node ran. A late tick adds about 50 ms of its lateness, so the links of a starved node still expire. The same six pauses now cause no expiry and no break.
A link that has not been heard since the pause is still suspect, and is probed as before.

**Tests.** `link.TestPauseOfAllNodesEndsNoLink` fails without the fix. `TestIdleLinkOfARepeatedlyPausedNodeExpires` passes either way, and guards against a timeout that restarts after each pause.

**Cost.** After its own pause, a node keeps an idle, lossy link to a departed neighbor for the rest of its 4 to 16 beacons.
