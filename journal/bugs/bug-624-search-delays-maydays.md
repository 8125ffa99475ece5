# The search for other partitions delayed other handhelds' maydays

**Found by** an independent test of the [fix of bug 624](bug-624-mayday-paths.md). The sixth release has no search, and no such delay.

**How it showed.** A post sent an urgent text to a switched-off handheld while a drone nearby had lost the mesh. A mayday then took 8.6 s to the post on real processes, and at most 0.5 s without that text.
In the simulator, the same text on a gateway delayed the maydays behind it by up to 16 s. While a gateway searched for its own mayday, urgent texts behind it took up to 6 s.

**Cause.** The search considered only the handheld's own messages. Its trial of 8 s took a post or a gateway to the lone drone. A gateway's scans also followed each other so closely that the relayed links ended.

**Fix.** A post searches for none of its messages, and a handheld with direct links only for a mayday. The latter leaves 3 s between scans. Both still search from a small partition.

**Options.** A gateway that never searches would keep a whole team on two cut-off drones. An interval of 5 s was no better than 3 s.

**Cost.** An urgent text of a post or a gateway causes no search, as in the sixth release. A gateway's search of nine channels takes about 30 s.

**Tests.** `TestUrgentTextToAnAbsentHandheldTakesNoPostOrGatewayToALoneDrone` and `TestSearchOfAGatewayKeepsItsRelayedHandhelds`. In the latter, the relayed handheld has no link for 7% of the time, and 19% without the fix.
Its first form required every urgent text within 2 s, which the fix does not achieve: one of 540 took 2.6 s.

**Open.** A gateway joins a found drone without announcing the channel. A handheld's own new mayday does not end the trial for its urgent text.
