# An old cancellation ended a live mayday at a new post

**Found by** the third tester of the incident fixes, a model. A rescuer cancelled a mayday, lost its disk, and sent another with an earlier clock. A new post got that mayday, and then the old cancellation in another post's catch-up answer.

**Cause.** The clock decides between messages without an order if the mayday arrived first. In a snapshot, the order of arrival says nothing.

**Fix.** A cancellation from a snapshot ends only the maydays that precede it by their IDs.

**Cost.** A post that learns only from a catch-up of a cancellation that followed a disk loss keeps the mayday open (`console.TestKnownIssueRestoredPostKeepsAMaydayCancelledAfterADiskLoss`). That is the less harmful error.

**Tests.** `console.TestCancellationFromASnapshotEndsNoMaydayByItsClock` failed before the change.

**Narrowed.** A handheld with an empty disk now [gets its own mayday back](bug-new-page-after-restore.md), so a later cancellation names it (`console.TestRescuerWithAnEmptyDiskRecoversItsOwnMayday`).
For a cancellation before that, no message shows the order: the same two messages arise if the mayday is the later one and the clock has stepped back.
A post could pass on which maydays it ended by the clock, but would then spread that error to the posts that have the mayday open. That was not built.
