# 654: A replacement does not continue its predecessor

A tester who ran a two-day operation by the documents found these after `swarmnet replace`.

| How it showed | Cause | Fix |
|---|---|---|
| **I am safe** was confirmed, and the mayday stayed open | A cancellation covered only its own handheld's topic | Each cancellation is followed by one for each inherited mayday, with that mayday's address in `Key`. A replica accepts it only from a successor. The page, TAK and the owner's `DELETE` count those maydays as the person's own |
| `resend` listed "Enter the school" after "Stay out", with a new time | A copy was a new message | A copy carries the first ID and time after its events, where earlier releases ignore them. The API has `resend_of`, and the CLI, the page and TAK show a label |
| `resend` skipped texts to all hands, and said that nothing was missed | A filter | It sends them, and names what it leaves out |
| A new post could not open or release the task of a sector | Only the lost post had the sector | The post restores it from the task's copy, one version lower, so that the original wins if it returns |
| A confirmed answer became unconfirmed for good | Only an enrolled post's receipt counted | Any post's receipt counts, and so does a comparison that found the event on a post |
| "No known handheld" for an assignee whose replacement was in contact | Tasks showed the old address | Tasks resolve it through the roster |
| An assignee did not follow the sender of an inherited mayday | A position had the topic of its own handheld | A position names the inherited address in `Key`, as a cancellation does |
| A blank disk did not get its team's markers and private texts from formats 1 to 4 | Those stores do not name the team, so only the lost disk knew that it was a reader | At the import, a rescuer signs its version into a `backup` event for itself and the author, and imports it again when it returns |

## Options

| Option | Verdict |
|---|---|
| Let the fold end every mayday of a predecessor at any cancellation of its successor | Rejected on paper. It would end a mayday that the page had not shown, against `known_mayday_ids` |
| One cancellation in several topics | Rejected on paper. A phone has another person ID on each handheld |
| Report a replacement's fix at once | Rejected on paper. It is first switched on at the command post, and the assignee would be sent there. The owner's fix counts once it has met the destination, or once the replacement has sent a mayday |
| Guess the team of an imported marker | Rejected on paper. It could disclose a private text |
| Give a copy's envelope the first time | Rejected on paper. A recipient compares that time with the age of its disk |

A cancellation that precedes the replacement's first comparison is stored, and ends the inherited maydays when they arrive, also after a restart. That is safe here, because no image of the new disk is older than they are.

## Cost

One internal message for each inherited mayday, and about 25 bytes in each copy. The sixth release stores the new cancellation, but shows that mayday as open, and ignores the inherited positions.
The author of an imported marker or urgent text stores one copy for each rescuer who had it.

## Tests

`console/predecessor_test.go`, `console/inherited_position_test.go`, `TestResendLabelsEachCopyAndNamesWhatItLeavesOut` and `TestAnswerStaysConfirmedAndIsConfirmedByAComparison`.

## Open

- A cancellation from a blank disk under the *same* ID is lost if the handheld restarts before the repair. [No rule is right in every history](../intents-after-a-lost-disk.md), and the open mayday is the safe side.
- A `backup` is lost if its author is lost too, or if the disk fails before the two have compared their logs.
- The owner of a replacement who has moved over 30 m since the loss is followed only after a new mayday.

**A resent report with pictures had no label,** as a later independent test of the operator's tools showed, so a withdrawn report read as new. Its new pictures need a new event, which replaced the field that had the label.
Signing now keeps the label. `service.TestResentReportWithPicturesNamesItsOriginal` fails without that.
