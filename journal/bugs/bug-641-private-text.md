# Bug 641: private text reached the wrong person

**Found by** independent tests of access, administration, connectors and the mission log. On a revoked handheld, every person read every private mayday.
Seven other paths showed a text to the other persons of a shared handheld, or to former team mates.

| Path | Cause | Fix |
|---|---|---|
| Revoked handheld | Its membership was empty, and `listReaders` returned nil, which means all, when no scope matched | The fold uses the last membership. `listReaders` starts from nobody, and returns all only for a group |
| Former team | A team that the handheld had left counted like its present one | It counts only if the event came to the handheld as a member, or if no person explains why the handheld has it |
| Assignment to a phone | The response named no person, so every inbox of that handheld showed it | `addressScopes` names the persons of each handheld that no group includes, for responses, tasks and sectors |
| Answers to findings | They went to everybody who had ever shared a team with the sender | Removed. A repair brings those the status |
| Marker edits, answers, sightings | An incident has the readers of all its roots, and only maydays' texts were restricted further | `RestrictToReader` covers each part, also in searches, grouped listings, TAK's clusters and pictures |
| Notices | They quoted 80 characters, and their author, the owner, reads an urgent one | They name the message's ID, or an update's title |
| Sent list | Any report to the own handheld was shown to all its persons | It asks `ListAddressees`, as the inbox does |

**Options.** Storing the handheld's teams with each event would decide former teams exactly, but says nothing about stored events, and a repair would give a restored disk another answer.
The rule that was chosen errs toward fewer readers: a root that came by repair, and is also assigned to one person, is lost to the handheld's other persons when it leaves the team.
My first version raised no cursor when a hidden sighting became readable, which seed 4 of `TestRandomHistoriesWithTasksConverge` found.
It also let a replaced edit of a marker add readers, so the stored incident differed from the fold in history 641040, one of 50 new ones.

**Cost.** A former team mate learns a finding's status from its next repair, and not from a message. A stored incident has the optional field `marker_edits`, and `mayday_readers` has further keys. No packet changes.

**Tests.** The five of `console/readers_test.go`, `api.TestPrivateReportIsInNoOtherPersonsSentList` and `TestStatusOfAMessageFollowsItsPhone`, which required the quotation and now forbids it.
The oracle of `TestRandomHistoriesConverge` no longer exempts markers and findings from its search for private words.
`api.TestRandomHistoriesShowNoPrivateWordToOthers` searches eleven listings and each sent message with every person's token, through a reused callsign, a team move, a lost disk and both kinds of revocation.

## An outdated post cannot be fixed

A post assigns a team while it, the team and a member are cut off from the device that publishes a move. In one history that member was moved, and in the other not. All three have the same state and get the same packets in both.
The member must get the text in the second, so it gets it in the first. Encrypting for the team, or letting members fetch the text, changes nothing, because the same state holds the key and makes the request.
Only a wait for the authority would differ, and that would stop every assignment in a partition. So the text goes out, and each device uses what it knows:
a member that has heard of the move discards it (`TestFormerMemberDiscardsThePrivateTextOfAnOutdatedPost`), and a post that knows of fewer moves than the assigning one sends none.

## Open

- The readers of one mayday or sighting of an incident see the position that another one gives it.
- There are two deciding functions: `fold.listReaders` for events, and `Inbox.ListAddressees` for messages.
- The search with tokens has no assignments or replacements, and omits the console's exports, pictures, event streams and TAK.
