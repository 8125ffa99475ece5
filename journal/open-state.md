# Open state: one incident log on every handheld

**Problem.** Three programs decided what was open, each from its own window of messages. The console had a durable log
([incident-log.md](incident-log.md)), the rescuer page folded its latest 1,000 maydays and responses in JavaScript, and the TAK
gateway replayed the latest 1,000 deliveries. After a survey flight, a TAK device got 3,146 markers and no 911. The page took its
own mayday from the latest 200 sent messages of the whole handheld, so a phone's cancellation removed the owner's banner.

| Option | Verdict |
|---|---|
| Larger windows, or paging back until the state is complete | A full inbox deletes what was read, so no window is complete. Merging sightings would have been written three times |
| Keep open messages in the inbox, and list them | The message layer would have to understand closures. It gives no ranking and no merged probability |
| Run the console's log on every handheld | Chosen. The page and the gateway lost their own rules for maydays and responses |

Only the chosen option was built.

## The log moved off the event loop

The old log applied each page of messages twice on the event loop, once to prefetch its keys, and kept six indexes on disk. A
ranked page or a text search had to decode every record, which takes 3 s at 100,000. The new log runs on its own goroutine and
keeps one small entry per incident in memory. A query scans the entries and reads only its page from disk.

| With 100,000 incidents | Value |
|---|---|
| Heap per incident | 686 bytes. The guess before measuring was 400 |
| Start, one decoder | 3.0 s |
| Start, four decoders | 2.4 and 2.8 s on a saturated host. That is within the noise, so it was removed |

[The console's page](../docs/console.md#measurements) has the times in the browser. A mayday first took up to 1,077 ms to appear, because the
page waited for its next poll; waking the poll from the inbox made that 398 ms.

Secondary indexes on disk would bound the
memory, but each filter and order would need its own, and each change would write them all. At 300 reports a second the present
design grows by 0.7 GB an hour, so a mission that really sustains that rate needs them.

Changes are visible at once and are written within 250 ms, with the inbox cursor. Only then does the log acknowledge the inbox.
A failed write therefore needs no special case: the changes stay in memory, and the inbox keeps their messages.

## Own messages come from the outbox

A sender does not receive its own mayday, and the command post used to apply its own response by a separate path. The log now
follows the outbox with a second cursor. That removed the path, and gave each handheld the record from which a new command post
catches up. The two cursors have no common order. Responses already commuted with the messages that they name; markers did not,
and are ordered by the handheld's clock.

## Faults found on the way

- A copy of a mayday for a newly enrolled handheld had a new message ID, so no closure named it. It now names the original.
- The first rule for "the sender has moved" compared the reported position with the mayday's. An owner whose phone was 80 m from a
  handheld in a vehicle would have sent the assignee to the vehicle. Now only movement since the mayday counts.
- Tracking a sender changed the incident, and TAK got the same 911 again. The gateway now compares what it sends.
- The first version deleted a command post's closed incidents on a full disk. They are the mission's record, so it deletes none.
- A limit of 10,000 incidents alone let urgent messages of 44 KB fill a small store, after which the inbox would have refused a
  mayday. The log is now also limited by the free space.
- A double tap acknowledged two maydays because the list reordered between the taps. Confirmation dialogs would slow every
  acknowledgement. Instead a button that has moved or appeared ignores taps for 0.7 s, which also covers a mayday that arrives
  under the finger.
