# A mayday whose records are all damaged

## The problem

A handheld showed a damaged mayday from its stored incident. Two cases had no such incident, and the mayday was hidden until a peer supplied it:
the incident's record was damaged too, or the mayday had left its incident as closed and a post reopened it. Both were found by reading. `lost_mayday_test.go` in `internal/ui/console` now reproduces them.

## Options

| Option | Verdict |
|---|---|
| Take the mayday from the list of its topic | Rejected on paper. That list shares the event's write, so one bad page takes both, and it does not tell a mayday from a cancellation |
| Store a second copy of the event | Rejected on paper. It only raises the number of damaged records that hide a mayday from two to three |
| Keep the whole header in a key, and let the ordinary fold take it | Not built. It would replace `FoldDamaged`, but every reader of the replica would have to expect a mayday without a body |
| **Keep an outline in a key** | Chosen. The store loses values to damage and keeps their keys, so no number of damaged values hides the mayday |

The outline has the ID, the person and the readers, and no text or position. The incident says that those are lost, follows actions, cancellations and positions, and is replaced when the event returns.
If the cancellation is damaged too, an ended mayday shows as open until the repair, which is the safe side. The cost is one empty record and one map entry for each mayday.
`TestRandomHistoriesConverge` has the case as an operation.

## A second bug: a restart during the scrub

The new test restarted the post twice, and the mayday never came back. The scrub deletes the keys of lost events first, and their items in the sets afterwards.
After a restart between the two, no read found damage, the sets equalled those of the peers, and no repair brought the event until an operator chose **catch up**.
A record now marks an unfinished scrub, and the next start repeats it.

## A third bug: the sightings of a damaged finding

With the new operation, two of 100 random histories failed. A finding whose record was damaged before a start was derived again from its first sighting and its actions, so a sighting that no action names was hidden although its event was intact.
The same held for a whole finding whose index page was damaged too. In both cases the log now folds every event again, in the background (`TestDamagedFindingKeepsEverySighting`).
