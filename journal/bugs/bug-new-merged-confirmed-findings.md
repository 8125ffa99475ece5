# A new post merged two confirmed findings

**Found by** the incident log and TAK tester, a model. One image showed two people who were 100 m apart. After a disk loss the post had one finding, and one closure ended both.

**Cause.** A catch-up groups sightings anew, and [the split](bug-new-merged-assignments.md) required two different assignees.

**Fix.** A post splits a finding for any two open actions that name no common message. A finding's actions are imported from the highest down, since an outdated one alone would cause a false split.

**Cost.** If two posts concurrently acknowledge different sightings of one person, they list that person twice. A sighting without any action may still join another finding, which then needs
a new acknowledgement if it has a further person.

**Tests.** `console.TestNewPostKeepsSeparatelyHandledFindingsApart` failed before the change. `TestNewPostDoesNotSplitAFindingThatWasAssignedAsAWhole` guards against a false split.
