# A check of the fixes for messages and scans

An independent tester read the fixes for 623, 625, 627 to 629, 631 to 637, 651, 671 and 672, and those for the partial key table and the refused team mayday.
All trials ran on real processes, on a host with a load of 60 to 160. "Released" is 843f9177.

## What broke

| Find | State |
|---|---|
| Without the latest group key, a text to all hands hid its sender's later direct messages without a limit. That was a regression of 628 | [Fixed](bugs/bug-unreadable-predecessor.md) |
| A text to a team of over 128 did the same, also in the released program | Fixed with it |
| A handheld took jobs of six frames back (633) from released drones. Those corrected 7 of 25 results in one run and 4 of 25 in another, and each of the four gave a second report. With one build there was none | [Fixed](bugs/bug-634-nobody-without-a-search.md#corrections-from-another-build) |

## What held

| Trial | Result |
|---|---|
| Four rolling upgrades of 4 drones and 5 handhelds, with kills, cuts and a revocation. Each had about 1,000 texts, maydays and photos, and over 100 jobs | Every message once and in order, every picture readable, every job final, and every report delivered |
| `submit --watch` with a video, and a keyed `submit`, with each pairing of released and new command and node | No second job or report |
| An urgent order behind four kinds of predecessor whose drones had left | In order within 8 s |
| 13 unusual JSON bodies with four content types, from both releases | The inbox, the incidents and later messages stayed readable |
| Large texts and maydays to as many as 2,500 handhelds with a backlog | Refused at once, or delivered in order |
| 12 addresses with revoked handhelds and empty teams | A named revoked handheld still gets 410 |
| The 48 scripts of 623, 625, 627 to 629, 631 to 637 and 651 | 45 pass. The other three show the open parts of 635 and 636 |

## Changed tests

| Test | Verdict |
|---|---|
| `TestMaydayEscalatesItsPredecessorsToRescuersOnlyOutsideABurst` | As strict. Its "mayday" was only an urgent text, so it required bug 623. `TestUrgentOrderInABurstWaitsForNoOrdinaryMessage` has that case |
| `TestGuaranteedRateFollowsTheCongestedResource` | Stricter. It keeps every rate and tolerance, and also requires that a sender's lag leaves the shared window open |
| `TestOverdueJobIsUnknownIfNoDroneEverAnswers` | It required bug 633. Its replacement waits longer, and checks both ways in which the job ends |
| `watchUntil` | Sound. It allows only an error that names a file whose line had one. It does not require that error |
| `frozen-layout.txt` | No frozen packet has changed. The new lines are stored records, readers of existing fields, a size estimate, and a copy's last event entry of another version, which docs/versions.md allows. A direct call has another value in its existing cost field |

## Leads that were not tried

- 671 and 672 were only read, because the host's load would have decided any timing.
- A stored result of an external detector without a `verdict` is no scan after the upgrade, so a report that is still due is dropped.
- The phone list does not tell a revoked phone from one that a restore has unpaired, although a full inbox waits only for the latter.
- A steady flow of all-hands entries that are over 10 s old pauses the 30 s of a lost predecessor for as long as it lasts.
- A faulty drone's sweep over a day of results, with absent requesters.
