# A restart is a crash unless a tombstone says otherwise

**Problem.** b029730 gave `unknown` whenever it could not prove that its disk was no older image. The proof needed a drone that had not
restarted, so ordinary crashes lost results, and so did every upgrade. The field trial `restarts` shows it on real processes:

| | b029730 | Now |
|---|---|---|
| Accepted jobs that succeed after a kill of the handheld | 5 of 6 | 6 of 6 |
| 60 jobs without coverage, with a kill during their refusals | 18 refused, 42 `unknown` | 60 refused, with the first reason |

| Option | Verdict |
|---|---|
| Prove the job's age from drones' monotonic clocks | Deleted. It guards a case outside the promises and breaks the common one |
| Sync every refusal before showing it | Breaks the 2 s of P4 on a stalled disk |
| Resume a pending job if the drones have it | Can turn a refusal that a client saw into a success |
| Ask for a tombstone, then trust the disk, and refuse what was pending | Chosen |

Reports that arrive during the recovery are held and replayed at its end. An overdue job with one surviving drone therefore needs no further
query, and gets 0.3 s more only in case its result is fenced.

**The reason of a refusal** is in the open record, and is synced when it changes after 0.53 s. Most jobs are accepted by then and pay nothing.

**Wrong guess.** This was expected to keep the reason in every case. With a disk that is stalled until the kill, the trial `handheld_crashes`
saw `overloaded` become `upload_timeout`. A write in flight may or may not survive, so only a reason that is fixed at submission could be exact,
and that would hide `unknown_kind` and `no_standby` from every user. The state is exact, and the reason is as good as the disk.

## The ledger's reads

A failed read of an idempotency key used to look like a new key, and a failed read of the last position would have overwritten outcomes. Both now
fail the request. Each job has one key for its whole life, which removed the merge of memory and archive. ac29d00 repaired a finished record from
memory; since memory no longer holds it, each outcome is stored twice. That doubles the ledger's records on disk. The two copies are
written together, so damage that covers both gives an error, never a second job.

## Tests that changed

| Test | Before | Now |
|---|---|---|
| Checker, and `job_rules.py`, `field_rules.py` | `unknown` passed after any restart, and after a refusal | `unknown` is always a violation |
| Checker, after a rollback | Any outcome could become `unknown`, and no other | It may become a refusal or a missed deadline, after at least 1 s of asking. An accepted job's timeout may become its result. A second result must be correct, and may have other bytes only if the drones that then hold the job have no tombstone |
| `field_rules.py`, after a rollback | `unknown` passed with tombstones in reach | The first outcome is required. Only where the trial also wipes every drone may a timeout follow |
| `field_rules.py`, a refusal | Could become `pending` and `unknown` | Must stay a refusal. Its reason may differ only if the disk was stalled |
| Four tests of `recovery_test.go` that required `unknown` after a rollback without a tombstone | | Replaced by tests of the crash that looks the same, and of an adopted failure |
| `TestDamagedLedgerIsRepairedFromMemory` | Had lost its finished job | `TestFinishedJobSurvivesTheDamageOfItsRecord` has it, and the open job's bytes are damaged on the virtual disk |

The second row is weaker than before in one respect: the history does not say whether a tombstone was in reach. Adoption is held by the job
package's tests, the simulator's stale-disk test and the field trial `rollback`.

Random trials, whose outputs differ in every execution, found two ways to a second result. In one, a drone of the first pair became the standby of a new attempt,
and only the ingress looked for a tombstone; now both do. In the other, the receipt never arrived or a power loss took the unsynced tombstone, which nothing can tell from a crash.
