# A second post sent the assignee back to the first position

**Found by** the third clients tester, a model. That post was out of coverage while the sender moved, and the sender's handheld then died.

**Cause.** A post took positions only from its own reports, and not from another post's updates.

**Fix.** A response has `tracked_at`, the time of its position report. A post adopts a later one than its own, unless it has a later mayday with a position, and then ignores earlier reports.
Adopting every update was rejected, because the outdated post's answer would then erase the other post's better position.

**Cost.** A move of an incident with a private text takes two updates, since the other posts need one too. If a post's clock is slow by more than the time between two reports, the other post keeps its own position.

**Test.** `console.TestPostThatMissedAMoveKeepsTheAssigneesDestination` failed before the change.

## Wrong clocks, and a move that the assigning post missed

| How it showed | Found by | Test in `console` |
|---|---|---|
| The slow clock above | The model that wrote the first fix | `TestSlowClockOfAPostRestoresNoOldPosition` |
| The assignee kept an old position if only another post saw the move | An incidents tester, a model | `TestAssigneeGetsAMoveThatOnlyAnotherPostSaw` |
| A delayed response of a post with a fast clock erased a later position. The first fix caused this | The fourth operator tester, a model | `TestFastClockOfAPostRestoresNoOldPosition` |

**Cause.** Posts ordered reports by their own clocks, which cannot tell a clock error from a delay. Only the responsible post used its reports for the assignee.

**Fix.** Position reports already had their sender's incarnation and sequence number. A post now stores those of each run's latest report in `tracked_report_ids`, in the order in which it heard the runs. Responses carry that list, and it decides in place of the clocks.
My first version kept only the last report, and failed the tester's script, whose sender restarts at each move.
Another post relays a position that the briefing lacks to the responsible post, which adopts it only if it is later. Updates from every post were rejected: an assignee applies them as they arrive, so a delayed one would replace a later position.

**Cost.** A post writes an open mayday's record with each report of its sender, about every 15 s. Each move can take one internal message from each other post. While the responsible post is down and not revoked, the assignee gets no move.

**Not fixed.** Incarnations are random, so two runs have no order unless one post has heard both. Briefings are then compared by the clocks as before, and a relay is ignored (`console.TestKnownIssueAssigningPostMissesAMoveAfterARestartThatNoPostSaw`).
Adopting it by the clocks would let a fast one send the assignee back, as in the third row. A counter on the sender's disk would repeat after a restore.

**A gap in that fix.** Its tester, a model, had a sender restart and walk 20 m per report, and the assigning post returned to its own last report of the first run. Since each report was now saved, small steps no longer added up to a move, so `tracked_at` stood still.
A position now changes only by a whole move. A post that adopts a later run also counts its own reports of the earlier runs as outdated. In `console`, `TestSmallStepsOfASenderAddUpToAMove` and `TestReportOfAnEarlierRunReplacesNoRelayedPosition` failed before the change.

**A late mayday**, in another of that tester's runs, replaced a position that the other post had tracked after it. That post now relays again when the briefing changes, and the same report is adopted a second time (`TestLateMaydayReplacesNoPositionThatAnotherPostTrackedAfterIt`).

**A return to the mayday's position** was not relayed by a post that had seen no move, even if its report was the later one. It now relays that report if the sender's start is also at the mayday's position, since every post then derives the same destination from it.
`TestReturnToTheMaydaysPositionIsRelayed` is the former known-issue test.

**Also not fixed.** A start elsewhere may be the first report that a post heard after the move, and its relay would then erase a real one (`TestPostThatMissedTheSendersStartRelaysNoReturn`). Such a post still relays no return (`TestKnownIssueReturnIsNotRelayedIfTheSenderStartedElsewhere`). It would have to store where its latest report was.
