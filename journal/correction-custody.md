# Corrections are items in custody

## A correction was on one disk

**Problem.** The drone that found a wrong result kept the correction under a key of its own. While the requester was away, the loss of that drone left a wrong "nobody found" standing.

| Option | Result |
|---|---|
| A revision of the job's item | The receipt has released that item before the repeat begins, and its tombstone answers every later offer |
| A message from the drone | Drones have no outbox, and the ledger's note would have to be fed from the inbox |
| Send it to the job's other drones too | No repair after a loss, and one of those drones is the faulty one |
| An item of its own | Chosen. It gets two copies, repair, the distant holder and the hand-over before a landing from existing code |

Custody may refuse or drop an item that is on one drone, because it expects a client to repeat it. A correction has no such client, so the old key stays until the first confirmation.
The item's ID includes the state and the drone: two drones can dispute one job with different outputs. The handheld used to ignore a second notice of the same state, even one with people; it now takes any that has more detections.

## An unknown job lost its result

**Problem.** After `swarmnet restore`, an accepted job without a tombstone ends as `unknown`, and its empty receipt deleted the drones' result with the people in it.

| Option | Result |
|---|---|
| Commit the result | Breaks P2. The job may have failed at its deadline, or succeeded on other drones, whose tombstone is out of reach; `TestRestoredJobWaitsForItsTombstoneAlthoughStaleDronesAnswer` shows such drones |
| The handheld keeps a result that it sees while it waits | Misses the drones that come into reach after the outcome, and needs a second fetch path |
| A drone turns its result into a correction when it gets an empty receipt | Chosen. It covers any time of return, and reuses the note and the report |

The people arrive only after the 60 s that the job waits for its tombstone. A recovered result is not repeated, so it never clears an image.
A correction of a job that was `unknown` after a rollback used to be confirmed and dropped too; it is now stored.

The outbox grew from 65 to 170 lines. There is one more custody protocol and correction state, and no new packet type or duration constant.

## The trials' allowance

After any `unknown` outcome in the last 5 s, a trial gave all open work 5 s more, which could hide an unrelated leak. It now does so only if nothing is open but that job's copies and its recovered result.
