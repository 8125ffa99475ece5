# Bug 205: after an upgrade, messages were reordered, a retry was refused, and `resend` missed messages

**Found by** the operator tester and the tester of the leads, both models. The three faults share no code, but each reads an old record as if it were a new one.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A phone's "second" arrived before its "first" | A phone with an open message of format 2 stays in the owner's order. A start derived that from the open messages, and missed those in a backlog | Such a message writes a record when it joins a backlog. Searching the backlog at each start was rejected, because every handheld would pay for it | `TestPhoneKeepsTheOwnersOrderWhileABacklogHasItsMessage` |
| An identical request got 422 | Format 1 stored no channel for a team together with other recipients | A record without channel and address matches by its recipients | `TestRepeatedRequestMatchesARecordWithoutChannel` |
| `resend` found no missed message | Formats 1 and 2 only count the revoked recipients | They are taken from the keyring | `TestRecordWithOnlyACountNamesItsRevokedRecipients` |

The first test passed without the fix until it delayed "first"; the order had been luck.

**Cost.** If an old record counts one revoked recipient and two of its recipients are revoked by now, nothing says which one missed it. Both are named, because
a replacement that gets a message twice is harmless beside one that never gets it. Speed is not measured.

## A repeated photo

The tester of the store and upgrades, a model, repeated a large photo that format 2 had queued, and got 422. That format stored a JPEG that fits the body, whereas the retry had become a thumbnail with an attachment.
If the key's message is such a JPEG, the photo is now scaled in the old way before the comparison, so another photo still conflicts. `api.TestRepeatedPhotoMatchesARecordWithoutAttachment` shows it.
