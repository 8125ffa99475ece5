# A person as the unit of messaging

**Problem.** Phones were added as labels inside the encrypted content, and everything else stayed per handheld. Tried as a user:
one phone's 500 team messages of 45 KB delayed another's mayday by 26 s; one phone's reading deleted 40 messages that the other had
not seen; a disconnected request counted as read; and one switched-off team mate stopped all survivor reports after 1,800.

## Order

| Option | Verdict |
|---|---|
| Let urgent messages overtake, in a stream of their own | It would delete all escalation code, but it breaks P3: a cancellation could arrive before the order that it cancels |
| Add the person to the ID, the marks and the stream cursors | Every stored record and datagram changes, and copies in custody need a migration |
| Each person sends under an incarnation number of their own: the run's, XOR a hash of the callsign | Chosen. Drones, marks, cursors and the form of IDs are unchanged, because all of them already keep incarnations apart |

Two places had assumed one sender per handheld: the reorder buffer and the submission queue. The queue was first in, first out, so a
second person still waited behind a backlog. Now only the next message of each stream is in it, which makes it round-robin.

Open messages of earlier releases share one incarnation, so they must stay one stream. A phone that has any at start keeps the
owner's stream for that run.

## Reading

A read cannot show that the client got the answer. I considered treating `after=N` as an acknowledgement of N, which would have kept
old programs working. But a second client that starts at the newest cursor looks the same, and would delete what nobody read. So
only an explicit acknowledgement counts. An entry is deletable when all who can see it have acknowledged it, and deletion skips
entries, so one phone's unread private message does not pin everything after it. The owner always counts as a reader of team messages,
even on a handheld that is used only through phones: a delay that `/healthz` explains is better than a loss.

Each entry names the cursor before it. A reader thus learns of lost entries even when their keys are gone.

## An absent recipient

| Option | Verdict |
|---|---|
| Larger limits, or bodies on disk and only metadata in memory | It postpones the stop: a camera that reports once a second reaches 28,000 messages in 8 hours |
| Drop the absent recipient from the message | It loses data |
| Send the rest later as new messages | The recipient would see other IDs than its team, and responses name IDs |
| A backlog: the deferred recipients are fixed when the message is written, and are served later from the sent history | Chosen. It costs one record of two numbers per stream |

The deferred set must be fixed because custody identifies a copy by its ID alone. If the same ID were submitted again with more
recipients, a drone with the old copy would acknowledge the new one. So backlogs bypass custody, and their messages honestly stay `queued`.
A backlog starts only for the sake of another recipient; the fastest recipient of a flood still makes its sender get 429.

The price is a mayday behind a backlog: it is stored for everybody but that recipient. No design avoids that for every size, since
the backlog has no bound, the drones have one, and the mayday must not overtake. Copies under a second custody ID would raise the
point from 28 MiB to the drones' 78 MiB; I did not build them. I first merged the accounts of direct and shared messages, which
moved that point forward: direct messages alone then started the team's backlog. The independent check found it.

With an outbox of 20 messages, 1,500 team messages each reached the present member within 30 ms, and the absent one got all in order.

### A mayday that bypasses the backlog: built and removed

Commit b67c2cf stored such a mayday under an incarnation of its own, behind the last message before the backlog. The recipient held it while the backlog
made progress, and took it first only after 20 s without any. That took about 150 lines, and the mayday outlived its sender behind any backlog.

But a sender that was merely out of reach for 20 s then delivered its older messages after the mayday. They had never been acknowledged, which I took
to be within P3. The review did not, and both checkers agree with it. Commit 2cb7277 removes the bypass. Storage, order and an unbounded backlog cannot all hold.

### A repeat in a stream of its own

The conflict is only about one message. Two messages can have all three properties.

| Option | Verdict |
|---|---|
| Put backlogs into custody under a second ID | It moves the limit from 28 to 78 MiB, and the mayday still waits 30 s for their airtime |
| Let the mayday overtake, and drop the backlog for that recipient | It loses queued messages of a living sender |
| The original keeps its position, and a *repeat* goes to the lagging recipients in the person's second lane | Chosen, in about 60 lines. Repeats already existed for handhelds that are enrolled during a mayday, and the incident log merges them |

Both are written atomically, so a retry after a crash gives one of each. In the test, the repeat behind a backlog is stored within 100 ms. The threshold is 256 KiB and not only a
backlog, since 28 MiB of stored predecessors also cost 12 s. The price is a second inbox entry.

My first incident rule compared a late cancellation with the incident's latest message. Across a restart of the sender, a late original had just become that latest
message, so the cancellation ended the newer mayday. A test of the arrival orders found it; the rule now looks at all messages of the incident.

### A present team mate that lags

A client that sent 23 Mbit/s over a 20 Mbit/s link was refused, although the absent member's backlog took every message anyway: the present member had exceeded its share, which the absent one
had halved. Two field trials were changed to retry. Now a message is refused only if none of its recipients has a backlog, so the lagging member gets one too, and the retry is gone.

## A full inbox that several persons share

One phone's unread messages filled the inbox for everybody.

| Option | Verdict |
|---|---|
| A fixed share for each person | A lone reader would get a 33rd of the space |
| Totals for each set of addressees | Senders choose those sets, so the totals have no bound |
| An allowance beyond the full inbox, which a reader's acknowledgement renews | Chosen. It costs nothing until the inbox is full |

The addressee is sealed, so the recipient must fetch a message once to learn that it does not fit. It remembers that, and fetches no successor.
A stream still runs from a person to a handheld, so a sender whose message to Anna waits also waits with a later one to Ben.

## Phones with one callsign

Only a phone's team and the command post know of it, so a reply to "Anna" of another team went to the own team's Anna. I first required
`PHONE@HANDHELD` always. That is safe, but it broke a documented address. A handheld now remembers every phone that has written to it, and
refuses a callsign that two known phones have. A namesake that has never written and is not announced remains unknown.

## Space

The old inbox deleted nothing while the store was full, on the idea that the fault might be brief, and so never recovered. It also
let every predecessor of a mayday use the urgent reserve. Now predecessors may fill 15/16 of the store, and the reserve takes only
messages of up to 4 KiB from a stream with at most eight waiting. A mayday behind 70 MB of its own sender's messages cannot fit into
64 MiB without breaking the order; it arrives when the inbox is acknowledged.

## Changed tests

| Test | Change | Why |
|---|---|---|
| Two API tests of implicit read marks | Replaced by tests that only an acknowledgement counts, for each person | They asserted the faults |
| The inbox migration test | A read during the move must return everything or fail | The merge left the read path |
| Three repairs of damaged records | Deleted | The store now repairs resident records, and tests that |
