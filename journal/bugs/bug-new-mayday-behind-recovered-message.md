# A mayday of an earlier run got no repeat behind a recovered message

**Found by** the second messages tester, a model. The mayday read `stored`, and the post had nothing after 60 s.

**Cause.** Only a new mayday was checked for predecessors without content. One that was queued before the restart became `stored` behind them, which ended its repeat timer.

**Fix.** At a start, the sender repeats each open mayday whose lane is being searched or whose stream has a message without content. Its record names that repeat, so a further restart sends none.

**Test.** `TestMaydayOfAnEarlierRunIsRepeatedBehindAMessageWithoutContent` fails without the fix. **Cost.** One needless repeat if the search finds nothing.
