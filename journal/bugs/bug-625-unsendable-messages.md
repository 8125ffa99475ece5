# Bug 625: a message was accepted that could never be sent or read

**Found by** independent tests of connectors, delivery and limits.

| Accepted | Effect | Cause |
|---|---|---|
| An urgent text of 48,000 bytes to 136 or 300 teams | It and all later messages stayed `queued` | `normalizeRequest` bounded the body and the slots. The event, which names each team, was added afterwards |
| A camera's message to all hands | `stored`, never shown, and later reports waited for it | A camera has no group key, so the envelope had no content |
| `data` of 9,998 nested arrays | No client could decode the page, which also had a mayday | The body was embedded three levels deeper |

**Fix.** `message/sendable.go` has the invariant that every message in a stream fits a datagram and can be sealed.

- `Send` counts the content, the event, the named phones, the audience, the slots and what a repeat adds. `BuildEvent` gets the remaining bytes, has no effect if its event exceeds them, and attaches older events only within them.
- A mayday is never refused for its slots. Its envelope omits those that do not fit, so its predecessors may arrive as `late`.
- A message that an earlier release has queued is checked before it joins a stream. It becomes `rejected`, its author gets a notice, and no later message names it. A backlog on the disk does the same when it reaches such a message.
- The API embeds JSON only up to 100 levels and 1,000 digits in a number, which is below the limits of Go's and Python's decoders. That covers the results of jobs too.

**Options.** Reserving a slot for every recipient would refuse messages that always arrived, such as 40,000 bytes to 300 teams from an idle outbox. So slots are reserved only while a recipient lacks an earlier message.
An estimate of the event's size would have repeated the event's encoding in a second place.

**Cost.** Two small encodings for each sent message. The progress record has one more flag.

**Tests.** `message.TestLargestAcceptedMessagesArrive` (seeded), `TestMaydayOmitsTheSlotsThatDoNotFit`, `TestOversizedMessageOfAnEarlierReleaseIsRejectedAndBlocksNothing`, `…BlocksNoBacklog`, `TestCameraCannotSendToAllHands`
and `api.TestNoJSONBodyMakesAPageUndecodable`. Each failed with the checks removed.

## Open

- The mission log's repair omits an event whose scopes, counted twice, and body exceed 60 KiB (`maxEventBytes`). Its message still arrives. Read, not run.
- After an upgrade, the drones keep a camera's empty all-hands entry until its recipients are revoked. It blocks nothing. Deleting it would look like their receipts to a sender that is not yet upgraded. Read, not run.
