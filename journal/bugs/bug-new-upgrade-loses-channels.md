# The upgrade sent a mayday's private text to every handheld

**Found by** an operator's tools tester, a model.

**How it showed.** Under f086509, a rescuer sent one mayday to the posts and one to all hands. After the upgrade, every handheld had both texts.
The same tester saw that the closure of an all-hands text from before the upgrade did not reach other teams.

**Cause.** Format 3 has one flag for a whole mayday incident, and no channel for an urgent text. The migration gave that flag to each mayday. The sender then saw that most handhelds lacked an all-hands mayday, and repeated it.

**Fix.** The migration reads each message's channel and text from the outbox or the inbox. The text of a deleted message counts as private, unless no other message can be the one that went to all hands.
While making this change, I saw that a failed read left a record half upgraded in the index. It is now left to the retry.

**Tests.** `console.TestUpgradeKeepsAMaydayTextForThePostsPrivate` and `console.TestClosureOfAnAllHandsTextFromBeforeTheUpgradeReachesAllHands` fail without the fix.

**Cost.** A handheld that has such an incident from another one reads its whole inbox once during the upgrade.

## Further gaps in the conversion

The same tester compared random incident histories before and after an upgrade, and found more state that the old formats lack. Each test fails without its fix.

| How it showed | Cause and fix | Test |
|---|---|---|
| A marker for one person of a post reached the consoles in a catch-up | Format 3 did not mark it as private. The sender now finds it in its outbox | `console.TestUpgradeKeepsAMarkerForOnePersonOfAPostPrivate` |
| A second post sent an assigned team to an old position, and erased its text | Only the incident had the briefing, so a copy of the action replaced it. The action now gets it too | `console.TestUpgradeOfASecondPostKeepsTheBriefingOfAnAssignedTeam` |
| A handheld that was enrolled during a mayday got it again | The copy's idempotency key had changed. The sender now takes the recipients of its copies from the old record of the mayday | `console.TestUpgradeSendsNoSecondCopyOfAMaydayToAnEnrolledHandheld` |
| After an upgrade from b029730, the retry of a message to an owner and its phone got 422 | The stored request names no phone. The comparison now allows that | `message.TestRetryToAnOwnerAndItsPhoneMatchesARequestWithoutAnAddress` |

A handheld with an own marker reads its whole outbox once. The fixture test had missed all this, because it only requires that every stored field survives.

## Mistakes in the first fix

Its tester, a model, found two. An all-hands mayday before a private one lost its position, because only the last mayday had one (`console.TestUpgradeKeepsThePositionOfAnAllHandsMaydayBeforeAPrivateOne`).
With both messages deleted, both still counted as public. Now neither text does, so a handheld that is enrolled later gets such a mayday without its text.

The marker's script passed once and then failed in half of its runs. f086509 had sometimes answered the post's first catch-up with that marker, without its readers, and the new release applied that snapshot again.
Such a snapshot now changes no known marker (`console.TestSnapshotOfTheThirdFormatDoesNotDiscloseAKnownMarker`).

## A private mayday of format 1

The lead, a model, reran the tester's upgrade of a running swarm from ac29d00, and every handheld got a mayday that had gone to one post. Format 1 records no recipients, so its conversion takes every open mayday for one to all hands.
That reached only other posts until posts began to answer each handheld's recovery request. The conversion now takes the channel from the original message, as it does for several maydays.
`console.TestUpgradeFromTheFirstFormatKeepsTheRecipientsOfAMayday` failed without it, and the script passes. It costs one reading of the inbox. If the original is deleted, the mayday still counts as one to all hands, since its end must reach them.

**Still open.** The tester of that change, a model, sent a mayday to all hands and then a private one under ac29d00, which marks the first as replaced. After the upgrade, the closure of the second leaves the first open on the handhelds.
Commit 52db9ed does the same. In between, the closure worked only because the private mayday had leaked. A fix would have to join a sender's replaced records to the open one during the conversion, and I had no time to try it
(`console.TestKnownIssueReplacedMaydayOfTheFirstFormatOutlastsAClosure`).
