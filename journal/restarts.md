# Restarts: incarnations, tombstones and the recovery of a handheld

**Problem.** A node can come back with its own disk, an empty one or an older one, and cannot tell the first from the last.
It must reuse no ID, and a handheld must not decide a job a second time.

## Incarnations

These options were compared by reasoning, not built.

| Source of the incarnation | Verdict |
|---|---|
| A counter on disk | Repeats after a wiped or rolled-back disk, which are the cases that matter |
| The wall clock | Companion computers often have no battery for it, and the scenarios move it by hours |
| A number from the neighbors | Needs coverage before the first job or message can get an ID |
| 64 random bits | Chosen. It costs 8 bytes in each ID, and incarnations have no order |

The missing order is the real price: a peer cannot know which of two incarnations is newer. So custody treats every change as a restart and
reconciles, and [messages](message-order.md) name their predecessor instead of comparing numbers.

## Recovery of open jobs

The drones keep each committed outcome for 5 minutes as a tombstone. A restarted handheld sends 20 rounds of queries, 100 ms apart, to the
job's drones and to all drones in range, before it commits anything but a tombstone's outcome.

| Option | Verdict |
|---|---|
| Decide at once | A rolled-back disk then refuses a job whose result the rescuer has already seen |
| Wait for an answer from both of the job's drones | Never ends if one of them is destroyed |
| Stop as soon as both of them report the job as unfinished | Would save 2 s in the usual case. Not built: the lost part of the ledger may have placed the job again on other drones, which alone have the tombstone |
| A fixed number of rounds | Chosen |

**The cost is a missed deadline.** A job that is open when its handheld is killed is decided about 2.3 s after coverage returns, so a standard
job is late even after a restart of 1.5 s. `test/independent/scenario.yaml` kills ten of its 52 handhelds three times a minute, and those jobs
are enough to take the testbed's P5 figure below 99% on some seeds ([runs](independent-check.md)). A right answer ranks above time, so the wait stays.

**Wrong guess.** The first version waited for 2 s of elapsed time. A handheld that was paused during the wait then decided without having asked, and gave
a job a second outcome. Custody already counted pings instead of time for the same reason; the lesson had not been carried over.

## Fetching the answers

A drone only announces a large result or tombstone. The handheld fetches each from one drone, a few at a time. It does not wait for tombstones if both drones of an accepted job still have it.
A request for a pending job, or for the job list, waits 0.8 s so that the job does not appear as pending again if its drones answer.
