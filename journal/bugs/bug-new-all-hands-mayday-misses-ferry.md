# An all-hands mayday misses a ferry when thousands of handhelds are absent

**Found by** a tester of the recent fixes, a model. The bug is open.

**How it showed.** With 2,000 absent handhelds, a ferry that stayed for 40 s on a 500 kbit/s link, or for 7 s at 2 Mbit/s, did not bring an all-hands mayday to the post behind the partition.
It did in 9 of 12 runs with 12 or 16 s at 2 Mbit/s, and after 7 s with 10 absent handhelds, at 20 Mbit/s, or with a mayday for the post alone. The mayday stays stored, and waits for the next ferry or a path.

**Cause.** A ferry delivers a copy only to the recipients that were announced to it. `loader.startStep` announces the tasks of one recipient, ordinary ones included, and waits for the answer.
An all-hands mayday gives all recipients the same rank, so their order is that of `dispatcher.destinations`. A handheld that has confirmed every earlier message is added last, behind those that were never heard.

**Not tried.** One step could announce a mayday for many recipients, which changes the bookkeeping of steps and their timeouts.
Recipients for which `Topology.IsCutOff` holds could go first, but the router does not know a post that has been behind the partition from the start.
A change of the order has starved other loadings before, and no time was left to have one tested.

**Test.** `message.TestKnownIssueAllHandsMaydayMissesAFerry` passes its case with 10 absent handhelds and fails that with 2,000.
