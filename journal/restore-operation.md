# Restore is an operation

**Problem.** A backup was a copy of the data directory, and a node guessed whether it had been restored. It compared a marker file with that file's birth time, and five
waiting rules then chose between 1.2, 5, 10 and 60 s, after which a silent swarm let the handheld decide a job again. Thirteen known issues lay in this area: copies of a running node were
inconsistent, a disk image was not detected, a detected copy delayed every refusal, and a revoked phone came back.

## The snapshot

| Option | Result |
|---|---|
| Stop the archive's moves, and copy the files | Not built. A slow client would keep every new record in memory, and the log recycles its files anyway |
| Read through `Store.Read` | Not built. It sees the archive "now or later", so a job could be open in the log's part and finished in the archive's |
| Copy the log's table, and keep one version of the archive | Chosen. The table's copy takes constant time, and data files are only appended to, so keeping a version means only postponing the removal of files |

The backup holds keys and values, not files, so it needs no change for a new kind of record. Files outside the store are read first, so that a video's progress is never ahead of its jobs.
A view needs an index of its own: rebuilding a damaged index that it shared would have dropped the records that the live archive had since deleted, without any error.

The stream has its own frames instead of tar's, because tar needs each size in advance and accepts a missing end. Each frame ends with the SHA-256 of everything before it.
A test flips one bit in every byte of a backup and cuts it at every length.

A restore writes through the ordinary log, which is slower than building the archive's files directly, but adds no second writer. It stages inside the target, since that may be a mount point.

Three runs each, on a 32-core AMD EPYC with a load average of 40. The large store was filled with 500-byte random records.

| Operation | 82 records, 0.1 MB | 2 million records, 1.05 GB |
|---|---|---|
| `backup` | 15 to 16 ms | 4.9 to 5.1 s |
| `restore` of that file | 51 to 100 ms | 21 to 28 s |
| `restore` of a copied directory | 112 to 143 ms | 7.4 to 9.1 s |
| `cp -a` and `sync`, one run | 0.9 s | 3.9 s |

During the large backup, the node's peak memory rose from 42 to 47 MB. Queueing a message took 6.2 ms instead of 6.1 (medians of 40).

## Open jobs after a start

The mark is a random ID in the store. The ledger and the phones each store the ID that they have handled, in the same write as their reaction. A restored job reuses the state of a job whose
tombstone was announced: nothing but that tombstone decides it. So a restore adds no waiting rule.

For an unmarked start, the hard case was the `pending` job that is not allowed to be late. A crash requires its refusal, but on a disk image it may have succeeded.

| Option | Result |
|---|---|
| Refuse it after 1.2 s, as before | A second outcome from an image. Without the detection, that would also have hit every copied directory |
| Wait for a report or a tombstone | A drone deletes an incomplete upload, so an ordinary crash during an upload would cost 60 s and end as `unknown` |
| Let drones deny a job, and refuse once all that were asked have | Chosen. It needs two packet types. A job that never left the handheld has nobody to ask, and is refused after 0.8 s |

The upload starts before the first record is synced, so that record names the drones that got the offer. A denial names the incarnation that asked, because an older one may precede a tombstone.

Two cases deliberately do not end as `unknown` after 60 s. An accepted job waits at least until its deadline, and an `allow_late` job that has its input runs again. Otherwise a restart behind a
partition would lose a scan on an intact disk. A pending `allow_late` job keeps its wait of 5 s, since 60 s would delay every waiting image after each restart.
The price is that an image, unlike a restore, can still give such a job a second outcome. The same holds for an image from the at most 1.6 s in which a job waited for coverage.

**Refusals.** A client saw each refusal before its sync, so a crash could replace `no_standby` by an earlier `upload_timeout`. A client now waits up to 0.2 s for that sync. A refusal after a restart keeps the last stored reason, and its `detail` names the restart.
I first gave it the reason `restarted`. That is documented as obsolete, an independent checker rejected it, and it differs from what a client saw more often than the stored reason does.
A failure cannot be shown before its sync ([bug 305](bugs/bug-305-outcome-waits-for-sync.md)), but `overdue` can, because it decides nothing.

| | Before | After |
|---|---|---|
| Lines that detect a copy | 206 | 0 |
| Lines of `job/recovery.go` | 226 | 263 |
| Lines for backup and restore, without tests | 0 | about 1,300 |
| Waits of a recovering job | 1.2, 5, 10 and 60 s | 0.8, 5 and 60 s |
| Packet types of the job protocol | 15 | 17 |
| Duration constants | `birthTimeResolution` | `SyncAllowance`, and the CLI's `progressInterval` |

## What remains

- **The watermark** is synced by the store's check, once a second and only after a commit. Damage to the last commit is now reported unless the power fails within about that second.
- **Deleted records still return if both manifests are damaged.** The watermark has no part in that. A third copy in the log would be one version behind, and file numbers are reused, so it could kill live records. It was not built; the fault now names the effect.
- **A start on a slow disk** took a sync for the client profile, which is useless after a power loss, and no longer does. It still needs two to four syncs.
- **Without user namespaces,** a job's command could read the device's key. Such a drone now offers no external kind and shows a fault. Refusing to start would also have cost a relay. `allow_unisolated_commands`
  offers them all the same, for trusted commands in a container. ffmpeg still runs, with a warning, because a camera needs it and a job's sender does not choose it.

The model of one job is unchanged. It has no rollback, and lets the requester fail a job at any moment, which includes every moment of the new rule.

## Trials

The fault `backup_and_restore` takes a snapshot, streams it after further writes and faults, and restores it later. Each job of that backup must then get an earlier outcome or `unknown`.
One new trial failed on a fault of the checker. An execution is recorded after it has begun, and the checker compared its position in the log with a fence 2 ms later, instead of its time.
