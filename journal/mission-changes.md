# Teams, replacements and exports

## Problem

A device's team was part of its certificate, so a rescuer could change teams only with a new key. Replacing a handheld took two commands and retyping its role and team.
A revocation entered the swarm by copying a file with a hashed name. Each of 2,651 devices needed an address and an edited configuration.

## Team changes

A second certificate for one ID already means that two copies of the authority have diverged, and revokes the ID. Revoking and enrolling again would need the device in hand and
would lose its inbox. A team change is therefore a new kind of bulletin: ID, revision, team. The highest revision wins, and the team's name breaks a tie, so the order of arrival does not matter.
The existing kinds are unchanged, so earlier missions load. Team changes share the limit of 4,000 with enrollments, which keeps room for revocations.

Reading every use of the team found one wrong answer: a report that was withdrawn after a move was withdrawn only at the new team, and the old one would have kept searching. A withdrawal now
also goes to the report's recipients.

The console has no button for these changes, because the authority's key must not be on a command post that can be lost. `publish` sends only signed bulletins through the API.

## Callsigns that spell IDs

Drones named D1 and D2 were refused, since D1 would have been `d0`. Letting callsigns shadow IDs would make `revoke d1` ambiguous, and pages address people by ID. The device
now gets the ID that its callsign spells. Gaps do no harm: drones `d101` and `d2050` ran jobs as a pair. A replacement keeps such a callsign, and the address then leads to it.
A new handheld must have the highest ID, because senders use that to see who lacks an active mayday.

## Exports

An address derives from the ID, so no table has to be kept. Using the numeric ID as the host part would need a /17, since handhelds start at 16,384. Drones count up and
handhelds count down instead, which fits any subnet. The addresses are a batch file for `ip`, which works under any network manager.

Times of `export` for 2,651 devices, run alternately on a busy host with ext4:

| Version | Runs | Size |
|---|---|---|
| b029730: keys only, one device at a time | 11.4, 14.3, 9.3 s | 549 MB |
| With configurations and addresses, 16 devices at a time | 3.6, 5.2, 3.6 s | 570 MB |

Nearly all of the size is the roster's copies. Hard links would save that, but fail on FAT sticks and share their owner and mode, so they were not used.

## Files as users save them

Each format was rewritten in 19 to 70 ways (separators, encodings, titles, number styles and so on). One variant was misread silently: a flight table's `Total` row became a
drone. A device list would likewise have made a handheld of it. YAML with a tab, a no-break space, a Markdown fence or a quoted number was refused without naming that cause, and a role in
full-width letters was refused. These are fixed. A row of units under a flight table's header is still refused, since skipping it would read `ft` as metres.
