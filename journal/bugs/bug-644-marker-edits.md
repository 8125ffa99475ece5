# 644: An edit or a deletion missed some who had the marker

Independent tests of the mission log and of TAK found these.

| How it showed | Cause | Fix |
|---|---|---|
| A moved meeting point, a deleted landing zone and a split sector stayed as they were on other teams | An edit had only the scopes of its own message | `replica.prepareMarker` gives an edit without addresses the scopes of all edits that its handheld has, and adds their members to the message. Such a deletion is also a status event, so it reaches the readers of unknown edits |
| TAK's repetition undid a correction that its handheld had missed | Each repetition took the time of day as its version | A repetition adds 1 to the version, and a change at least 1,000. In a connection's first 5 s, the gateway drops a repetition that another edit has replaced |
| A person who only moved a marker in TAK gave its private remarks to all hands. A test of the first fix found this | TAK sends the whole marker, and the edit took the scopes of every earlier one | `replica.listInheritedScopes` omits a scope that has not got a name or remarks that the edit repeats |
| A reworded private text still went to all hands. The same test found this | That rule matched only a repeated text | A scope is now inherited only if it has got every text of the new edit, or every text of the earlier ones |

## Options

| Option | Verdict |
|---|---|
| Widen every edit | Rejected. An edit with addresses may have a private text, and `TestCatchUpGivesAPostTheLatestMarkerEditThatWentToIt` requires that it stays private |
| Compare only with the latest edit, or by similarity | Rejected on paper. A device can edit an older private version, and a rewording need not share a word with it |
| Inherit no scopes, as the sixth release | Rejected. A marker that has had only one audience or one text has nothing to disclose |
| Do not relay repetitions | Rejected on paper. They extend the stale time, so the marker would expire on the other devices |
| Repeat with the same version | Rejected on paper. Ties go by ID, and the ID of a later run can be lower |

## Cost

A rescuer's edit of a marker for all hands is a message to all hands. One of over 4 KiB goes to the team, and to the others by repair. The sixth release passes on and applies the new deletions, since it replicates by traits.

## Tests

`console/marker_edit_test.go` and `tak/marker_repetition_test.go`. The random histories send edits without addresses, and `checkView` and `checkMarkers` require their arrival.
The rule for rewordings changed two tests. The oracle now expects only the scopes that have every text, and forbids the others.
`TestUnaddressedEditGivesAPrivateTextToNoEarlierReader` required that a new text reach all hands, which was the leak; it now sends the public text again.

## Open

- Readers who lack one text get no unaddressed edit with a new text, as in the sixth release: `TestKnownIssueRewordedMarkerMissesEarlierReaders`.
- By the code, a handheld keeps only the highest edit of each audience. If a public text replaces a private one for the same audience, a device that missed this and edits the private one spreads it.
- An edit misses a reader of whom its author does not know, such as one person who got a private copy. Passing its text on could disclose it.
- A repetition that crosses a correction on its way to a connected device counts as an edit, because the gateway cannot tell it from a deliberate undo.
