# The upgrade sent a mayday's private text to every handheld

**Found by** an operator's tools tester, a model.

**How it showed.** Under f086509, a rescuer sent one mayday to the posts and one to all hands. After the upgrade, every handheld had both texts.
The same tester saw that the closure of an all-hands text from before the upgrade did not reach other teams.

**Cause.** Format 3 has one flag for a whole mayday incident, and no channel for an urgent text. The migration gave that flag to each mayday. The sender then saw that most handhelds lacked an all-hands mayday, and repeated it.

**Fix.** The migration reads each message's channel and text from the outbox or the inbox. The text of a deleted message counts as private, unless no other message can be the one that went to all hands.
While making this change, I saw that a failed read left a record half upgraded in the index. It is now left to the retry.

**Tests.** `console.TestUpgradeKeepsAMaydayTextForThePostsPrivate` and `console.TestClosureOfAnAllHandsTextFromBeforeTheUpgradeReachesAllHands` fail without the fix.

**Cost.** A handheld that has such an incident from another one reads its whole inbox once during the upgrade.
