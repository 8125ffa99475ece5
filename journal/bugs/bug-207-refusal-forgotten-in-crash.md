# A refusal was forgotten in a crash

**Found by** the record, storage and jobs testers, all models.

**How it showed.** On a stalled disk, a client got a job ID and the state `refused`. After a power cut the ID was unknown, and the same key started a job that succeeded.
After any crash, the job list could also show a refused job as pending for a second.

**Cause.** A restart repeats a refusal only if the job's first record is on disk, but the refusal did not wait for that record. Only a request for a single job waited for the recovery.

**Fix.** A job is neither admitted nor shown as refused before its first record is synced. If that takes 1.6 s, the job is withdrawn, and the client gets the status 429,
which names no job. The ledger deletes the job when the disk answers. The job list waits for the recovery too.

**What remains.** A later tester killed the handheld during the stall. The record had reached the disk, so the job appeared as `refused` and kept its key. It never runs, so the client's
answer stays true, but a retry needs `retry_of` or a new key. No order of writes can prevent this. A disk that has stored the record and not yet said so looks, after a crash, like one that
said so just in time. In the second case the client has seen the job, so it must not be forgotten. A second record only moves the same doubt to that record.
`api.TestKnownIssueCrashDuringADiskStallLeavesARefusedJob` shows it. I examined three further options by reasoning, and built none.

| Option | Why not |
|---|---|
| Write the deletion at the withdrawal | It waits behind the stalled sync. Only the test would pass, because its disk holds back confirmations and not writes |
| Free the key of every job that a restart refuses | A client that saw `refused` could then get a success under the same key, which is this bug |
| Answer 507, which leaves it open whether the job exists | The job would still reappear, and clients would lose the prompt refusal that they retry on |

**Cost.** An acceptance also waits for the handheld's first sync.

**Tests.** `api.TestRefusalOnAStalledDiskCreatesNoJob` and `TestListShowsNoJobAsPendingThatMayHaveBeenRefused` fail without the fix. `TestRefusalNeedsNoDisk` had required
the wrong behavior. It now stalls the disk after the first record, with the same assertions.
