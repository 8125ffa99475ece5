# Sectors and tasks

## Problem

Nobody could answer "who has sector B, and is it finished?". Only a finding, a mayday or an urgent message could be assigned, the assignee could answer only in the chat, and an action named its post but no person.

## Sectors are markers

A marker with an outline gets the register, the repair, the retention and TAK's UIDs without new code. A grid goes only to the command posts. To all hands, its 500 messages would take a minute
of the sender's budget with 2,500 handhelds, and each outline would be limited to 4 KiB. The assignee gets a copy within its task instead.

A UID is the hash of the name and the outline, so a repeated import, split or click adds nothing, and needs no idempotency key. The default listing leaves sectors out, because a grid pushed hazards off the first page.

## Tasks

| Option | Problem | Result |
|---|---|---|
| Let `action` events name a marker's edits | Each edit is a new root with its own audience, so the rules for grants, updates and eviction would all need a further case | Not built |
| One register for each sector, with the assignee in it | Of two concurrent assignments, the winner's audience lacks the loser's team, which would search on. An answer could also overwrite a release | Not built |
| Answers that only advance | A wrong tap on **Done** could not be undone | Not built |
| Immutable steps, with one audience for each task and a sequence number for answers | Every handheld keeps its steps for the mission, and concurrent assignments stay two tasks | Chosen. The replica has no new line for it, and the steps are the shift report's log |

The log stores one record for each step, as for searched ground, and derives a damaged one from its event.

## Wrong guesses

- The first version sent the assignee every later version of a marker. TAK relays an unchanged marker once a minute under a new version, which would have chimed "Your task has changed" every minute. The post now compares the content.
- A sector that was enlarged in TAK after **Done** still read done. A review then found the same for a further mayday of a person whose assignee had answered **Done**. An answer now says which outline, marker or messages it is about.
- Google Earth reads the first KML file of a KMZ archive, and so did the import. GDAL's first file only links to its layers, so the import found nothing. It now reads all of them.

## Checks

2,200 random histories (seeds 100 to 699 on a first version, and 1,000 to 2,599 on 1a0f3637) broke no rule for tasks. Seed 282 failed the older check of an assignee's position for a mayday, which is a [known issue](../docs/known-issues.md).
On real processes, a task and its answer outlasted an absent team mate, stopped drones, a crash of the answering handheld and an empty disk at the post (`test/interop/field-map.js`).
