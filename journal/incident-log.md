# The incident log: a cursor over the inbox, and responses as messages

**Problem.** The commander could only watch. The log held 20,000 incidents in memory, deleted older ones, replayed the whole inbox at each
start and ignored failed writes. Only the chosen designs were built.

## Where an action lives

| Option | Verdict |
|---|---|
| A field in the console's record | The sender never learns of it, nor does a second command post |
| Only a message, sent by the page and read back from the inbox | No new operation, but the page would choose the recipients, and could not be refused for acting on a stale incident |
| A message, which the command post also applies at once | Chosen. It is among the recipients, so after a crash between the two writes its inbox repairs the log. The message ID makes the second application a no-op |

A response names the messages that the commander had seen. A closure that misses the latest mayday leaves the incident open, on the
phones too: "closed" must not overtake "still here".

## Two command posts

At first each post took the status of the last response that it received, so two that acted at once ended with each other's. A response
that overtook its mayday was dropped, since messages are ordered only per sender. And a closure of one report closed a merged incident
whenever that report happened to arrive last.

| Option | Verdict |
|---|---|
| Order by the sender's clock | Handhelds have no common time; a post whose clock is ahead could never be overruled |
| One post decides | It is a coordinator, and a partition stops the other |
| Version vectors, showing conflicts | Exact, but an all-hands message has 4 KiB, and somebody must still resolve the conflict |
| A Lamport number per incident, ties to the open status | Chosen. The status is a function of the set of actions and messages |

The price: two actions of one post overrule one concurrent action of another, even if the last is a closure. Both stay in the history.
A test applies eight histories in every possible arrival order. It found that a transaction with only a kept response counted as empty
and was never written. The number also made a repeated request differ from its first attempt, so a repetition reuses the stored one.

## Storage

[open-state.md](open-state.md) replaced the design of this section.

Records are archived under their revision, so key order is the order of change and a page is a range read off the event loop. One
transaction is in flight, with the inbox cursor in it. With several in flight, a refused write followed by an accepted one would skip a
mayday for good. The first version synced once for each batch of plain chat that arrived during a write; it now skips those.

Filters read the log until the page is full, so a rare match costs a read of all of it: decoding 20,000 small incidents took 0.3 s off the
event loop, on a busy host. No index was built.

## One person, several sightings

The two errors differ: a duplicate costs the commander a click, and a wrong merge hides a person. So only ground positions merge, within
their combined uncertainty but 25 m at most; people of one image are matched one to one, so the count never falls below any report's; a
closed incident takes nothing; and a higher count needs a new acknowledgement. The bounds are a judgement, not fitted to flight data.

## A false failure of the random histories

With 24 operations, three seeds failed in `checkAssignments`: 401 and 1514, and 1373 with recoveries. In each, one post had assigned a finding that the other had as two.
The assignee has one card for that action by design, and the check looked for it by the card's own message. It now also accepts the card of the same action.
`console.TestAssigneeKeepsOneCardUntilBothFindingsOfAnAssignmentAreClosed` shows that the card lasts while either finding is open.

A second reader, a model, agreed that the old check was wrong, and narrowed the new one to findings that the card's briefing names.
It also replaced the rule that any cancellation or closure may end a mayday in a history with recoveries. The handheld must now have received it, in its inbox or in a snapshot.
