# Two pages of the inbox's history listed the same repeat

**Found by** a rerun of the random revocation script of the incident log and TAK tester, a model. It failed in all four runs, with and without the changes to the incident log.

**Cause.** To learn whether another page follows, the server reads on to the next delivery. It also listed the repeats that it passed there, and the next page begins before those.

**Fix.** A page that has a successor omits the repeats that are older than its last delivery. That has no cost.

**Test.** `api.TestHistoryPagesListARepeatOnce` failed before the change.
