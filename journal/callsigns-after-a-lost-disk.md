# Callsigns after a lost disk

## The problem

[A callsign is never given to a second person](persons-not-handhelds.md), but only the handheld's disk knew the used ones. After its loss, a new "Medic" read the former one's messages, got that person's mayday back as their own, and could cancel it.

## Options

| Option | Verdict |
|---|---|
| A pairing identity in each private message | Not built. `Medic@h0` is typed by senders who never learn an identity, and it does not cover maydays, assignments or cancellations, which are filed under the callsign |
| Hide whatever is older than the pairing | Not built. It needs a cut-off in the inbox and the fold, by two different clocks, and the new person could still end the former one's mayday |
| Show a new phone nothing private until a post has answered | Rejected. A first start out of a post's reach looks the same |
| **Replicate the fact that a callsign is used, and restore the invariant when it returns** | Chosen. Nothing that is filed under a callsign changes |

A pairing is a status event for the posts and the team. No message carries it. Its ID is a hash of the callsign and the time of the pairing, so each start adds the events of all records again, which also covers earlier formats.
A private message to an unknown callsign is the second evidence, and needs no post. The price is that a message which precedes a first pairing makes that pairing ask for `same_person`.

If the evidence comes after a new person has taken the callsign, that phone is renumbered. Revoking it was rejected: a rescuer would lose the mayday button without having done anything.

I expected a repair to bring that event before any mayday, because status sets go first. But eight sets are compared at once, and in 2 of 20 runs the new person's cancellation ended the former one's mayday. It was then completed only after a whole comparison with a post, until [the person's ID](persons-in-events.md) replaced that wait.

A message renumbers a phone only if its monotonic age shows it to be older than the disk. I first meant to use `sent_at` when a holder has restarted. A sender with a slow clock would then have renumbered a rightful holder.

## What remains

Until a post or a team mate answers, a new person can still read a message to the former one, if it was sent after the disk's first start, or if its holder or the handheld has restarted since. That handheld has seen exactly what it would see on a first start, with a message to the new person.

## A look-alike

`Medic-1` could be paired while `Medic 1` was revoked, also on another handheld, and then kept the first person from a new phone. The check of look-alikes now skips a callsign that this handheld has paired before.
Refusing the look-alike was rejected: another handheld cannot know of the revoked callsign, and a mistyped one could never be corrected.

No packet type and no duration constant was added.
