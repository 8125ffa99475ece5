# The mission log: events, a fold and one repair path

## The problem

An incident was a mutable record that each handheld updated as messages arrived. Every way of missing a message had its own repair: catch-ups for a new post, recovery answers for a rescuer,
repeats for a later handheld, and position relays between posts. Each had to decide again who may read what, and whom to believe.
Two posts disagreed in 17 of 1,000 random histories with every message delivered, and the README listed 16 known issues of this log.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How an event first travels | Inside its ordinary message | Only by reconciliation. That loses custody, receipts and the inbox that programs read. |
| What two handhelds compare | One set for each exact audience, behind a directory of fingerprints | One set for each scope. A team's set would have events that a post may read and others that it may not, so it would never be equal. |
| Who learns that an incident has ended | Status events have no private text, and go to everybody who was ever entitled to a root | The same scopes as the answer. Named rescuers and former assignees would keep closed incidents open. |
| Who writes a position | Only the person's handheld | The posts, from the reports that they hear. That needed report IDs and relays, and still had three known issues. |
| Who updates an assignee | Any post that finds the assignee's last notice out of date | One responsible post. Its loss or absence stalled the updates. |
| What a cancellation ends | The maydays that it names, by run and sequence number | Those with an earlier clock. A lost disk with a wrong clock would end a live mayday. |

| | Before | After |
|---|---|---|
| Lines without tests | 7,130, and 365 in `service` | 8,400: `event` 760, `fold` 1,580, `replica` 2,060, `incident` 4,000 |
| Internal message types | 8 | 2, and 3 packet types |
| Durations among the named constants | 13 | 18 |
| Known issues | 16 | 1 |

The code did not shrink. The import of earlier formats takes 600 lines, and the indexes on disk 800. What shrank is the number of paths by which an incident changes.

## What the random histories found

The first oracle with no exemption failed most seeds. Many of those failures were its own, and these were not:

- A move to another team gave stored events more readers, but nothing folded them again.
- A finding whose end had been announced got a further sighting, and its assignee was never told.
- An update for a finding that had since split outranked the action of its root, so the root went to the wrong assignee.
- After a clock had stepped back, a position never followed its urgent message, and the sender repeated it every 5 s.
- The notice about an unpaired assignee quoted the private text to the owner of that handheld.

Afterwards, 4 of 4,600 histories failed (seeds from 1000, 2000 and 20000). Goroutine scheduling varies, so a seed does not always repeat its failure.

| Seed | Failure | Cause |
|---|---|---|
| 3094 | An assignee had a position that the post lacked. | Only a former team member still had that event, and it passed on no body. [Fixed](mission-log-check.md#a-second-round-of-histories). |
| 2602 | An assignee had another position than the post. | An action on another incident ended the grant of a shared position. [Fixed](mission-log-check.md), after the seed showed it again. |
| 3850 | A rescuer's stored findings were grouped differently than the fold of its events. | Probably a team move. Two faults with that symptom are fixed; [the second](mission-log-check.md#a-second-round-of-histories) left the stored record unchanged. |
| 20819 | An assignee had no card for a reopened mayday. | Probably a mayday between two others that it may not read. A history with that cause is [fixed](mission-log-check.md); this seed was not run again. |

600 histories from seed 30000 passed the [stricter oracle](mission-log-check.md).

## Wrong guesses

- A reopened mayday first joined its sender's later one, which silently dropped one of two assignees. A flag for "the sender knew it was closed" failed whenever the closure was slower than the next mayday. The flag now says that the sender knew it to be open.
- The fields that no handheld sets any more looked removable. The API refuses unknown fields and promises to discard those, so they stay as deprecated.
- Loading the sets' fingerprints at the start seemed to be background work. Each turn blocked the event loop, so the first list of 1,000,000 findings took 2.3 s. With pauses between the turns, that of 600,000 took 57 ms on a less busy host.

## Measurements

All are from a shared 32-core host with a load of 60 to 180. The simulator runs the replica on every handheld.

| `swarmnet simulate` | Result |
|---|---|
| `reports --duration 12s --seed 4201` | 3,610 findings at the post, p99 600 ms |
| `corridor --duration 90s` | 1,804 findings at the post, p99 561 ms |
| `mass-mayday --seed 4202` | 487 maydays, p99 117 ms at the post and 532 ms at all hands |

[The console's page](../docs/console.md#measurements) has the figures of a long mission. A finding costs about 1 ms of processor time, mostly in point reads of the store's archive, so 72 hours of findings take over an hour to replay. That run was not made.
