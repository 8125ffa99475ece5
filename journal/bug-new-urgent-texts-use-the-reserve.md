# Other people's urgent texts used up a full disk's reserve for maydays

**Found by** the third operator's tools tester, a model.

**How it showed.** A post with a full disk and an unacknowledged inbox was sent 1.4 MB of urgent texts. Its own mayday then got the status 429, and an incoming one stayed `stored`.

**Cause.** All urgent writes shared one reserve.

**Fix.** Received messages cannot take the last quarter of the urgent reserve, so other devices cannot stop a handheld from sending a mayday.

**Still open.** An incoming mayday shares the rest with urgent texts. A handheld asks for a message before it can read its type, and a mayday needs space for its predecessors too. A share for each
sender would only move the limit to more senders, and would refuse one sender's mayday while the reserve still has space. Nothing is lost: the mayday arrives after an acknowledgement.
See `message.TestKnownIssueUrgentTextsUseTheReserveForAnIncomingMayday`.

**Test.** `message.TestUrgentTextsOfOthersLeaveAFullDiskSpaceForItsOwnMayday` fails without the fix. **Cost.** A full disk takes 128 KiB less of incoming urgent messages.
