# Bug 211: rescuers were sent to a wrong position, or were not told

**Found by** the incidents tester and the tester of the leads, both models, in eight scripts with separate causes.

| How it showed, and why | Fix | Test in `console` |
|---|---|---|
| A sender's movement was measured from the mayday's arrival, so a delay or a new post hid it. A clock step ended the tracking | The mayday carries `sender_start`, an import keeps the assignee's destination, and a position's time is limited to the present | `TestSenderIsFollowedAfterADelayAClockStepAndACatchUp` |
| A weak detection moved a finding, which took the position of its most precise report | It takes that of its most probable person | `TestBatchClosureSparesConfirmedAndConcurrentlyAssignedFindings` |
| A phone's fix of any age replaced the handheld's position | Only a fix under two minutes old does | `TestMaydayOfAPhoneIgnoresItsOutdatedFix` |
| A withdrawn finding could be assigned | That is refused | `TestAssigneeKeepsAFindingWhoseSightingItKnowsIsWithdrawn` |
| One image under two names counted as two views | Reports carry the image's digest and the camera's time | `TestSameImageUnderAnotherNameRaisesNoProbability` |
| A closure went only to a team's present members | It goes to everybody who was ever in the reporting or the assigned team | `tak.TestClosureReachesAFormerMemberOfTheReportingOrAssignedTeam` |

The first five tests failed on f086509, with stubs for the functions that it lacks.

**A fix that did nothing.** The first fix of the last row added the history of teams to the roster, but nothing filled it in, and it had no test. Only the script showed that.
The test therefore uses real bulletins, and it failed before the correction. The clients tester, a model, found the case of the assigned team.

**Cost.** A moved rescuer keeps getting the responses that concern a former team.
