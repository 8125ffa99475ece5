# The testbed reported refused jobs as having no outcome

**Found by** a developer, a model, in [a peak run on a starved host](../cost-of-the-fixes.md) that ended with 79 such jobs.

**How it showed.** This command ended with 10 of 2,442 jobs missing. None had been accepted, and the history had only their submissions.

```sh
taskset -c 0 swarmnet bench small-host --out run --duration 40s --job-rate 60 --message-rate 4000 --set 'drones[0].count=20'
```

**Cause.** Since [bug 207](bug-207-refusal-forgotten-in-crash.md), a job whose first sync takes over 1.6 s is withdrawn. Its client gets the status 429, and the ledger discards it without an outcome.
The load driver recorded an error only for a job that had no ID yet, and otherwise waited for the ledger.

**Fix.** The driver records the 429 as the job's refusal, at the time at which its client had it. Any later outcome other than a restart's refusal counts as a second one.

**Afterwards** that run and two lighter ones, each with `--drain 300s`, had an outcome for all 7,326 jobs. Only 65 of them had been accepted. Before the fix, a lighter run on one core had an outcome for all of its 639 accepted jobs.
The history of the peak run was not examined, so the cause of its 79 jobs is inferred.

**What remains.** In the two heavier runs, refusals took up to 19 s and 6 s, which violates P4. In the heaviest, 41,648 of 77,640 acknowledged messages had arrived when the drain ended. [They were late, not lost](bug-new-backlog-on-one-core.md).

**Test.** `workload.TestWithdrawnJobIsRecordedAsRefused` fails without the fix. **Cost.** None.
