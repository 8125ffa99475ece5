# The trials that failed after the redesigns

Eleven random trials had failed: seven [earlier ones](cost-of-the-redesigns.md#random-runs-that-failed-and-are-not-explained) and four new ones. Each was replayed at the commit where it fails, because a change of the code shifts a seed's random numbers.
A seed that passes after a fix therefore proves little, and each fault of the product has a test that fails without its fix. No rule of the checker changed.

| Seed | Commit | Cause | Fault of |
|---|---|---|---|
| 12101078, 51005 | 594a3575, 4b79d3b5 | [Repair skipped transient entries](#transient-entries) | The all-hands log |
| 20000192 | 594a3575 | [The inbox deleted an early entry](#a-deleted-early-entry) | The inbox |
| 403237 | 31fa151c | [A new disk ignored the marks of later messages](#a-lost-disk-that-had-a-later-message) | The recipient |
| 20022744 | 11f6b09c | A handheld ignored the correction of a job that a rollback had reopened. After `unknown`, the recovered result then took up to 30 s more. It now keeps the correction until the job ends | The requester |
| 403477 | 31fa151c | A rolled-back disk named an earlier report of a job again, and the driver remembered only the latest | The driver |
| 20020081 | a22e6dee | The handheld's own notice of a lost message had no submission in the history. It has one now, so the rules apply to it | The driver |
| 51802 | 4b79d3b5 | With one shard, an event between two ticks was indexed after those of the next tick. The end of a pause records such events | The simulator |
| 400935, 404185 | 31fa151c | A stream trial put back an image with open jobs, whose tombstones it could wipe. Fixed by 9c106243 | The generator |
| 50550 | 4b79d3b5 | A job became `unknown` in the last tick of the drain, so its copies could not be gone. The drain has since waited for that | The trial |

## Transient entries

In 12101078, a message of a wiped sender reached h1 and seemed never to reach h2. The first guess was a lost message. With a longer drain it arrived, 1.1 s after the trial's limit.
The log had been full, so the entry was transient, and its flood was lost. Repair covered only synced entries, so it stayed on one drone for 37 s, until the log had room. It then waited 30 s for a predecessor that was lost with the sender's disk.
In the field, one unused handheld keeps a full log full. A mayday whose sender is destroyed would then never leave its first drone. A drone with a full log likewise requested no stored entry, so its clients never got one whose flood it had missed.

| Option | Verdict |
|---|---|
| A `late` message does not wait for its predecessor | Passes this seed, and leaves the entry on one drone. Not built |
| Repair transient entries only while they take half of their limit | Never evicts, but is off exactly when the log stays full. Not built |
| Give every entry an item, with one bit for "synced", and remember evicted IDs | Chosen. It needs no packet type or timer. Without the evicted IDs, two full neighbors would request and evict each other's entries for ever |

Drones that have evicted different entries keep comparing their logs every 2 s, as drones with a full disk already did. The bit keeps a transient copy from ending a neighbor's drain.

## A deleted early entry

An `early` message joins the list from its own inbox entry, which retention could delete once a reader had acknowledged it. The manual admitted this; the checker did not.
Keeping the entry was the first idea, but early entries could then fill the inbox and keep out the predecessor that they wait for. The inbox now copies such an entry aside when it deletes it, unless the store has less than 16 MiB left.

## A lost disk that had a later message

The recipient's old disk had listed messages 4 and 5 without ever getting 2. Its new disk asked the drones about message 1, got the mark for 4 and 5, and ignored it because it did not name 1. It then listed 2 without a flag.
Any mark of a later message that the inbox lacks now shows a lost disk, and makes the earlier messages `late`.

## An early receipt that ended the order

This was found by reading, and no trial had hit it. The sender named as a predecessor the latest all-hands message, or none if the recipient had that. But an `early` message has a receipt too.
A later direct or team message then joined the list, and the missing one came as `late` although no disk was lost. An all-hands message behind an early direct one had the same fault.
It takes a predecessor that stays away for 30 s while its sender is in reach, and the sender normally submits it again sooner. The test switches that off.

The sender now looks for the latest message that the recipient lacks. Three things had to follow:

- A bitmap on each message ends that search, or it would take messages times recipients for each new message.
- A recipient that lacks an earlier message, but has the common predecessor, gets no slot of its own. Otherwise one lost report of receipts would add 2,500 slots to a mayday.
- A queued message whose predecessor moves back must follow that one, or nothing would mark it `stored`.

## A drain that left its copies on leaves

The [holder sets](holder-sets.md) let the remaining holder choose its partner. If its only neighbor was the draining drone, it chose through that relay, and could choose a second such leaf. The landing then cut both copies off.
A leaf cannot know who else is one, and a refusal by leaves would never end the drain of a star. So the leaf says that it is stranded, and the draining drone tries each other neighbor once as the primary. That changes only assignments, which permit no deletion.

## Trials after the fixes

At e583cc3c, `swarmnet simulate --seed 20025000 --seeds 10000` has no violation, with 385,214 successful jobs and 2,089,191 acknowledged messages. It ran in parts of 500 seeds.
The 5,000 seeds before those ran while the fixes were made, and gave 20020081 and 20022744. That is one new cause in 2,500 trials, so 10,000 clean ones do not show that none is left.

## Seed 904679: an absence that ended early

The mass loss reported that messages with three copies had none. Each had been delivered and released with a receipt, although the phase keeps its recipient offline for an hour.
A fault of the earlier phase had scheduled an absence of 4.5 s for the same handheld, which replaced that hour. An absence now only ever grows. The rule is unchanged, and the seed passes with its recipient really absent.
