# A post did not get its markers back after a large enrollment

**Found by** the third clients tester, a model. Three handhelds had the markers, and 1,500 were enrolled later.

**Cause.** About 32 handhelds of the present roster answered, whether or not they had the record.

**Fix.** IDs ascend with each enrollment, so the holders are always the lowest ones. The handheld with the nth lowest ID also answers with a probability of 4/n, and the first four always do.
A probability of 8/n exceeded the limit of `TestLargeMissionPassesOnAPartialDeletionAndSamplesAFullOne`.

**Cost.** About 16 more of 2,500 handhelds answer, by calculation. If all selected holders are out of reach, the record waits for one of them.

**Test.** `console.TestPostGetsItsMarkerBackAfterALargeEnrollment` failed before the change.
