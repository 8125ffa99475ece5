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

## The position travels apart from the text

An edit still missed two kinds of reader: one of whom its author did not know, and one who lacked an earlier text. No rule can give them the text, because its author cannot tell a public rewording from a private one.
But the position needs no text. A change without addresses that moves the marker is now followed by a `move`: a status event whose header has the position and the outline.
Its message goes to the posts and to the known readers that the edit omits, and repairs bring it to every holder of an earlier edit, as they do a deletion. The fold applies it to the edits with a lower clock.

A rescuer's edit of over 4 KiB to a marker for all hands waited for the next repair, 20 s in a test. Its `move` now goes to all hands, and makes each start a comparison after 2 s plus the spread of a start.

| Option | Verdict |
|---|---|
| Make the edit itself a status event, with the position in its header | Rejected on paper. It would be no root, so a later deletion would miss its readers, and the sixth release would show an empty marker |
| Let whoever has both edits pass the position on in a new edit | Rejected on paper. Several would, each under its own name, and a later one would undo a concurrent edit |
| Send the large edit to each handheld | Rejected on paper. The outbox would keep it for every absent one |

A repetition of the moved marker stays below the move's clock, so that it undoes no text that its handheld lacks.

The first version did not address the posts, and lost a `move` with its author's disk in history 60000144 of the generator with tasks.
With separate processes and TAK, that version gave a known reader the position after 0.1 s and an unknown one after 41 s, and an edit of 5 KB reached another team after 2.6 s. With the posts, one run gave 0.1, 7 and 3 s.

**Cost.** One short message for each move of a marker that is not for all hands. The sixth release stores it and keeps the old position. The frozen layout gains the line of this kind.

**Tests.** `console/marker_move_test.go`. The two former known-issue tests required the new *text*, which is the leak above; they now require the position and forbid the text.
`TestUnaddressedEditGivesAPrivateText…` again requires that an edit with a new text reaches the earlier reader, with its position and version. The oracle has `checkMovedMarkers`.

## Open

- A `move` is a message of its own, so a disk that is lost just after the edit can take it along.
- By the code, a handheld keeps only the highest edit of each audience. If a public text replaces a private one for the same audience, a device that missed this and edits the private one spreads it.
- By the code, a `move` that a handheld got under the sixth release applies only after its next check of the indexes, and one revives no marker that is deleted there.
- A repetition that crosses a correction on its way to a connected device counts as an edit, because the gateway cannot tell it from a deliberate undo.
