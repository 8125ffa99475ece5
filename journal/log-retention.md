# Bounding a rescuer's mission log, and reports for an idle phone

## A rescuer's log

**Problem.** The mission log deleted no event. On a small disk a rescuer's log took all space, and chat then waited on the drones for good. The log before it kept 10,000 incidents,
and deleted open findings beyond that, which was a bug too. So the bound must hold without deleting anything open.

| Option | Result |
|---|---|
| A time horizon for each set, which `setsync` supports | The plan, and my first guess. Rejected on paper, for three reasons. One finding that nobody closes pins the horizon, unless open incidents are kept below it. If they are, no repair brings their missed closure, or the root of an old incident that is reopened. And an item's time is its author's clock, so a wrong one hides a new finding or drags the horizon ahead |
| Evict bodies, and keep all headers | A finding's header and closure are about as large as its body, so this gains little |
| Tombstones: keep each evicted event's ID in its sets | Chosen. The sets stay equal, so nothing returns, and no clock is involved. Deleting a tombstone is the request to fetch the event again |

Tombstones alone are no bound, and neither is any eviction while everything is open. A full log therefore defers new findings, as a full store refuses new data. They stay at the post.

| 11,000 findings on a rescuer with 8 MiB, in the console tests' store | Used |
|---|---|
| No bound | 17.8 MB |
| All open: the log defers | 6.4 MB, with 3,841 findings |
| 98% closed in batches of 500: the log evicts, and defers nothing that stays open | 4.2 MB at the end |

**What I got wrong.** I first let every new status event recall its evicted roots. A batch's closure would then recall 500 roots, each root its closure, and under pressure that need not end. A closure now recalls nothing.
I counted an event as written before its incident was, so a burst of 11,000 findings overestimated the space and took 7.9 of 8.4 MB. Growth now counts only after `EvictionInterval`.
I also exempted every event that the handheld has witnessed, to protect an import. That let an earlier release's messages pass the bound. Only the import is exempt now.

**Own events.** A post's action shows that it had a finding, but nothing answers searched ground or a withdrawal. A comparison with a post that finds nothing to send is the evidence instead, and costs no packet.

**Cost.** About 500 lines, one duration constant (`EvictionInterval`), no packet type, and one flag in `exchange` and `events`, without which a peer would send the deferred bodies in every round.
The shares of 1/2, 2/3 and 3/4 are not tuned. They only put the log after the pictures, which yield at half of their space.

**Tests.** `console.TestRescuersLogIsBounded…` and `TestLogLeavesSpaceForTheInbox` are back. The first required that 1,500 open findings are deleted, and now requires that none is.
`TestRandomEvictionsLoseNoOpenIncident` compares a crowded rescuer with a post after 300 random operations. Seeds 1000 to 1199 pass (`-histories 800 -first-history 1000`).

## Reports for an idle phone

**Problem.** A full post [deleted reports](bugs/bug-106-full-inbox-deletes-unread-reports.md) that a paired phone had not read, so that an idle phone could not stop the post. The phone got `gap`.

| Option | Result |
|---|---|
| Send the phone to the incidents after `gap` | A program that reads the inbox still loses reports |
| An index of the log by inbox cursor, merged into each read | An entry can move between the two ranges while a reader is between them |
| Keep the entry under its key, without the body that the log has | Chosen. Cursors, order and flags stay as they are |

A compacted entry does not count against the inbox's limit, and there is one for each event of the log at most, apart from copies.
With one scan position, a restart or a phone's acknowledgement would have made the inbox read all compacted entries, 1,024 for each message, before it could make room. A second position starts after them.

## A photo for a former team member

An update names its assignee, so a handheld that has left the team could hide it. An urgent photo follows as a plain chat message, which named nothing. It now carries the signed header of the assignment.
A parameter in the content type was rejected, because clients see it and forward it.
