# The pages trusted the cursors of a lost disk

The pages tester, a model, restored a rescuer's handheld from a backup. With a clock that was 10 minutes slow, a new urgent text and a likely finding raised nothing.
With any clock, a page that was loaded afterwards showed a cancelled mayday as open, or omitted open ones, without a warning.

**Cause.** The browser records what was read as inbox cursors, and those of the lost disk exceeded the new ones. A page that was loaded after the restore never presented its saved cursor, so it got no `gap`.

**Fix.** A page presents its saved cursor at its start. After a `gap`, then or later, it warns, and lowers every cursor that it holds to the one at which the inbox resumes. Unread messages of the lost disk stay unread.

| Rejected option | Reason |
|---|---|
| Limit the saved cursors to the handheld's latest | What arrived between the restore and the page load would count as read |
| Reload the page after a `gap` | A browser plays no sound after a reload until the next tap |

**Cost.** A page load takes one more request. After a `gap`, messages that were read can be unread again.

**Tests.** The two tests of a lost disk in `test/interop/alarms.test.js` fail without the fix. A third covers a mistake of my first version, which retried an unreadable entry without end. A fourth replaces the disk under an open console, and fails without either of its two corrections.

## The incident log

The restored log stayed as it was at the backup, because only a command post could ask for a catch-up, whose answers hold private texts.

**Fix.** A rescuer's handheld sends the posts a recovery request at each start, with the IDs of its open maydays and assignments. A post answers with the open maydays to all hands, the status of the named messages, and the handheld's own assignments.
These pass through the ordinary appliers, so they change nothing on an intact disk. A handheld that gets its own mayday back repeats it, possibly under a lower sequence number than the original's. Such a copy now counts as the original.

| Rejected option | Reason |
|---|---|
| Ask only after a restore | The disk does not show one, and a post could not detect a backup of a running handheld |
| Send the assignments as ordinary responses | Each restart would repeat them in the chat |

**Cost.** Each start takes one message to the posts, which stays undelivered while a post is down. Each post answers with up to two small messages. A recovered own mayday appears again in every inbox, with `repeat_of`.

**Tests.** `console.TestRestoredRescuerLearnsTheMaydaysSinceItsBackup` extends the former known-issue test. The other tests of that file cover assignments, privacy and random histories.
Each was seen to fail under a temporary mutation. None noticed an update from a post that is not responsible, so `TestRecoveryHasThePrivateTextOnlyFromTheResponsiblePost` was added.
`field.TestRescuerWithAnEmptyDiskGetsTheOpenMaydays` fails without the request.

**Still open.** The answer lacks directed maydays, findings and markers (`console.TestKnownIssueRestoredRescuerLacksALaterMaydayToItsTeam`). A post does not know which rescuers got them, so it could disclose a private text.
Their senders know, but asking all of them would take a message to all hands at each start. That was not built.

## Two regressions of the recovery

The tester of that fix, a model, found both. Each test, in `console`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A new handheld kept a mayday open whose end was sent before its enrollment | The post that gave it the mayday did not follow up. It now stores that recipient, and sends it each later status, as the sender does for its repeats | `TestHandheldGetsTheEndOfAMaydayFromARecovery` |
| A restored post's answer sent an intact assignee back to an old position | The answer's update replaced the briefing. It no longer does if it has an earlier position report, or lacks the briefing's latest message | `TestRestoredPostsAnswerReplacesNoLaterBriefing` |

## Two later finds in the recovery

The same tester found both. Each test, in `console`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A team mate's restart moved a mayday back to its first position | The answer omitted a further directed mayday and its position, but kept the report IDs of that position. It now omits those too | `TestRecoveryKeepsATeamMatesPositionAfterADirectedMayday` |
| A handheld that recovered during a closure missed the reopening | The sender counted it as served. A post now stores the handheld with each closed mayday to all hands, and sends the mayday when it is reopened. That costs one small write for each closed mayday and handheld | `TestHandheldThatRecoveredDuringAClosureGetsTheReopenedMayday` |

**Not fixed.** The next tester, a model, found that the first of these fixes leaves a team mate with an empty disk at the first mayday's position, if the sender has moved after a directed mayday and is silent (`console.TestKnownIssueErasedTeamMateGetsTheFirstPositionAfterADirectedMayday`).
No change was built. The answer could keep a position that was tracked after the omitted mayday. But the same record also serves the repeats to other handhelds, and this would still miss a sender who stays at the directed mayday's position.
