# A post with a full disk withheld a position from the assignee

**Found by** the fourth operator tester, a model. A mayday to the posts had a text of 5,800 bytes. The position of a further one did not reach the assignee.

**Cause.** One update carried the position and the private text, and exceeded the size that a full disk still takes.

**Fix.** If that update is refused, a new position goes in an update without the text, which leaves the assignee's text as it is. The post retries a further text until the disk takes it.

**Test.** `console.TestPostWithAFullDiskSendsANewPositionWithoutALongText` failed before the change.
