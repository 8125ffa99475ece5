# Two posts overwrote each other's updates

**Found by** the fourth tester of the incident fixes, a model. A mayday went to a team with a post, and to two other posts by name. After the revocation of the assigning post and a further mayday, the assignee's briefing alternated between two positions.

**Cause.** Since an earlier fix, a post is responsible unless an earlier one of the roster may read the incident. The named post could not tell that the team's post had it.

**Fix.** A post is not responsible if its briefing comes from an earlier post of the roster.

**Tests.** `console.TestPostDoesNotOverwriteTheUpdateOfAnEarlierPost` failed before the change.

## Further maydays with other recipients

After that fix, a further mayday to the later post alone did not move the assignee. The tester's control showed that a mayday which starts a second incident at the responsible post did not either.

**Fix.** An incident takes the position, but not the text, of a mayday that is known to follow its own (`later_mayday`). It comes from the sender's other incident at that post, or from another post's relay.
Merging the incidents was rejected, because that would disclose one text or hide the other.

**Cost.** The position of a mayday to one post reaches those who see the sender's other open mayday, as the sender's moves do. Maydays on both sides of a disk loss have no order, and share no position.

**Tests.** In `console`, `TestAssigneeGetsAMoveThatOnlyAnotherPostReceived` and `TestAssigneeOfAMaydayByNameGetsThePositionOfOneToAllHands` are the former known-issue tests.

**A regression.** The tester of that fix, a model, had a post relay an old mayday after the sender had moved on, and the assignee was sent back. Maydays and position reports have no common order.
A mayday from elsewhere now replaces a tracked position only if its `sender_start` agrees with it (`console.TestLateRelayOfAMaydayReplacesNoTrackedPosition`).

**Two more regressions**, from the same tester. That rule also rejected a mayday that was later than the tracked position. A post that got an old mayday late dated it by its arrival, refused the other post's later position, and sent the assignee back with its next action.
A further mayday now carries `last_report_id`, which orders it against the reports of that run. In `console`, `TestMaydayByNameReplacesAnEarlierTrackedPosition` and `TestPostWithALateMaydayAdoptsThePositionThatWasTrackedAfterIt` failed before the change.
Comparing the mayday's sending time was rejected, since the reports have the post's clock. The field takes about 45 bytes. If the sender has restarted between the report and the mayday, and the post has no report of the mayday's run, the earlier rule still holds.

**Three further finds** came from the next tester, a model. Each test, in `console`, failed before its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A post dropped a mayday by name for the position of an earlier mayday. The change above caused this | It took a briefing's destination for a reported position, although the handheld rested elsewhere. Without a `sender_position`, the later mayday's `sender_start` must now also differ from the earlier one's | `TestDestinationOfAnEarlierMaydayReplacesNoMaydayByName` |
| A mayday by name lost to a position from before its sender's restart | Report IDs of two runs have no order. The mayday's `after` names earlier runs, and now gives that order | `TestMaydayByNameReplacesATrackedPositionOfAnEarlierRun` |
| A mayday that waited out of coverage hid a later position that was not renewed | A report had to be later than the mayday's arrival. One that follows its `last_report_id` now counts too, and a first mayday has that field as well | `TestDelayedMaydayTakesOnlyAReportThatFollowsIt` |

If the sender restarts between a delayed mayday and its last report, that report must still be later than the arrival.

**That last fix caused a wrong position,** which its tester, a model, found. A handheld without a fix repeats a lost TAK device's last position in each report, and the post took such a report after a mayday for a movement.
A mayday's position now replaces that expired one. `service.TestReportAfterAMaydayRepeatsNoExpiredPosition` failed without it, and the tester's script passes.
I first did the same for phones, and undid that: a mayday of a phone with an expired position has no `last_report_id`, so the report's age still decides.
My first version only discarded it. Its tester, a model, showed that a later mayday without a position then had none.
