# An assignment to a phone read `assigned`, and nobody was told

**Found by** the tester of photos, phones, reports and the console, a model. The fix of [bug 217](bug-217-phone-cannot-be-answered.md) caused it.

**How it showed.** The post assigned a revoked phone through the API, and got 200 and no notice. It also assigned `anna@bravo` before it had heard of Anna, whose page then showed nothing.

**Cause.** Since that fix, a sender accepts any `PHONE@HANDHELD` and relies on the other handheld's notice. The notice looked only at the envelope, but a response names its assignee in its body. The assignee's address also kept the typed spelling, and was compared exactly.

**Fix.** The assignee's handheld answers an assignment of a phone that is not paired with an urgent message, once for each action. Refusing the assignment again was rejected: the post's list of phones is late, and a phone can be revoked while the response travels. `GetAlerts` compares a phone's address in any letter case, and returns the phone's own spelling: `console.TestPhoneGetsItsAssignmentInAnyLetterCase`.

**Tests.** `api.TestPostIsToldOnceOfAnAssigneeThatIsNotPaired`.

**Cost.** The incident stays `assigned` until an operator acts on the notice.
