# Bug 120: a new or restored post missed open incidents

**Found by** the incidents tester and two operator's tools testers, all models. A restored post never got a person's second mayday. A new post lacked
assignments, the lost post's markers, and everything of a handheld that was enrolled later or had been replaced.

**Cause.** The import skipped what it believed it knew, by the person's address or the marker's UID. Only the last author answered, and
only the handhelds that the post knew at its first start were asked.

**Fix.** Every message of a snapshot passes through the ordinary applier under its original ID. The post asks each member that becomes known later, and
other handhelds answer for revoked authors and for the post itself. Such a third party can add to what is open, but end nothing.

**Tests**, in `console`: `TestRestoredPostCatchesUpWithLaterMaydaysAndEdits` and `TestNewPostAsksLaterMembersAndForLaterRevokedOnes` failed on f086509, with stubs for
the functions that it lacks. `TestNewPostGetsAMarkerThatWasLastSentToOnePerson` fails if a marker's audiences are not merged.

## What the first fix missed

The clients tester, a model, found the last case, and reading the code showed the others. Each test failed before its change.

| Case | Change | Test |
|---|---|---|
| A handheld received the request and was lost before its answer. Or the others did not yet know of its revocation | The post names every revoked handheld in a request of its own. Asking only for those that had not received the request was a wrong guess | `TestPostGetsTheMaydayOfAHandheldThatWasLostBeforeItsAnswer`, `TestHandheldAnswersForAnAuthorWhoseRevocationOnlyThePostKnows` |
| Team mates passed on what a revoked handheld had sent only to its team | The sender marks such a message `team_only` | `TestPostGetsNothingThatARevokedHandheldSentOnlyToItsTeam` |
| A restored post kept ended incidents open, and lacked the closures that its next action had to follow | The operator's request also asks for ended incidents, and the post imports those that it knows | `TestRestoredPostLearnsWhatEndedAfterItsBackup` |
| An assigned incident ended while no post knew of it, so the assignee never stopped | An answer includes an assigned incident until its end has been announced | `TestNewPostTellsAnAssigneeOfAnEndThatTheLostPostMissed` |

**Cost.** Each revocation makes each post send one message to all hands, which only the holders of that handheld's open incidents answer. The operator's request
also transfers the ended incidents. Neither was timed.
