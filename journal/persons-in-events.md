# Persons in events

## The problem

After a lost disk, a new "Medic" sent a mayday before the repair. It [joined the former holder's open one](check-of-corrections-and-retention.md), and the post showed only the new position, 15 km away.
Events named only the callsign, so the fold, the position tracker, cancellations and TAK all took two persons for one.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Split the fold at a new person's first mayday | Positions and cancellations would still cross, and "first" needs a clock |
| An ID for each pairing, which `same_person` copies from the callsign's record | A blank disk has no record. One that has the wrong holder's record gives the returning person that holder's mayday |
| The fold joins a mayday without an ID to the only other holder | A returning person's mayday would join that of a new person after a second loss, unless a clock tells their order |
| Zero for both an imported event and a returning person | A new person who replaces the phone would take over an imported mayday. Zero is a holder of its own |
| **A random ID for each new person. A returning person's handheld finds the ID in its log, and signs that it has done so** | Chosen. The fold joins only what an author has linked, and needs no clock |

The trait `Returning` is that link: it says that the unidentified events of the callsign are this person's too. A renumbered person's pairing event has the trait `End`, so that
the first holder is still the only candidate, also after a further lost disk.

The price is that a returning person's mayday from before the repair is a second incident until the next event of that phone. If both maydays are within 30 m, no position is due, and they stay two.
A handheld outside the team and the posts gets no positions, and sees two until a further mayday or a cancellation.

## What else took a callsign for a person

- A cancellation ends all earlier maydays of a run, and two holders can share a run. It now also compares the person.
- The tracker sent one position for all open incidents of an address. It now selects those of the present holder.
- A mayday without a position took the latest position report of its callsign. It now takes none if a pairing shows a second holder.
- TAK had one emergency for each address, so it would have shown one of the two incidents. Each further person gets a numbered UID.

## What was removed

A new person's cancellation waited for a whole comparison with a post, and a renumbering dropped its intents. The ID makes both unnecessary.
No packet type and no duration constant was added. A header grows by 1 byte, or by up to 10 for a phone's event.

## Checks

The random histories gained an operation: a disk is lost, a new or the returning person gets the callsign, and sends a mayday or a cancellation at once. The oracle keeps its own count of holders.
That changes each seed's history. The default 24 earlier ones passed with the fix before the operation was added.
Seeds 0 to 299 pass with it. With every ID set to zero, 20 of the first 24 fail.
