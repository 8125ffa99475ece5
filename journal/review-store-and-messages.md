# Review of the store, messages, attachments and custody

A model that wrote none of this code read the changes since b029730, tested each suspicion, and ran the binary on real files.
It read the whole store engine and the attachment package, and the parts of messages, custody and the service that store or delete data.
It did not read the ferry code, the request window or custody's choice of partners.

## Found and fixed

| Fault | Evidence before the fix | Fix |
|---|---|---|
| A transient write error deleted data. `GetFreeBytes` is 0 while a disk fails or stalls, and retention took that for a full store | After 3 s of EIO, 1 of 128 acknowledged inbox entries and 64 of 128 sent messages remained. Tombstones and the incident log used the same condition | Deletions follow `GetUnusedBytes`; admission still follows `GetFreeBytes` |
| EIO during the creation of a segment counted as a full disk, with the same effect | 0 of 4 GiB unused | Only a lack of space or quota makes the disk full |
| Attachments gave no space back to a wholly full store, and nearly all of it to an almost full one, because freed space shows a second later | 40 of 40 kept, and 1 of 40 | The limit is half of what other records leave, sampled every 3 s |
| A team photo that was repeated with its idempotency key got a conflict after a revocation, because the reference depends on the recipients | `TestRepeatedTeamPhotoIsFoundAfterARevocation` | The repeat takes the first reference, and the thumbnails are compared |
| A drone rewrote refused marks only when the store's fault ended, but a loss is shown until a restart | Found by reading | Any change of the fault rewrites them |
| One bad sector in an unused segment, or in one copy of the manifest, prevented every start | `TestBadSectorPreventsAStartOnlyInAFileThatIsNeeded` | The segment is discarded, and the other copy is used |

## What held

The reviewer expected deleted values to return after a crash between the log and the archive. None did. A new model test mixes power cuts with full
and failing disks, and with keys that change from resident to archived. In 1,000 seeds of 1,500 writes it found no wrong record; the suite runs 50.
The race detector found nothing in the store, the host, the three protocols, the service or the API.

These cases ran once each, with three drone and three handheld processes on loopback:

| Case | Result |
|---|---|
| A page of a data file is zeroed, in the middle or at the end | 290 and 299 of 302 entries are read, with a gap; `/healthz` names the file |
| The data file is cut to 4,096 bytes, emptied or removed | The handheld starts, reports a gap and names the loss |
| The index or the manifests are damaged, or the segments are cut or removed | All 302 archived entries are read |
| Every third `pread` fails with EIO under load | Readers get 503. Afterwards all 801 messages and the paired phone are there |
| 1,600 messages of 44 KB meet a 64 MiB disk, or `store_mb: 64` | Another rescuer's mayday takes 0.01 s. The backlog drains in 5 s once it is acknowledged |
| 2,000 messages of 44 KB are sent with `store_mb: 64` (two runs) | 179 and 30 are refused, because deletion frees 2 MiB a second. Sending works again 10 s later |
| The conversion of a format 2 inbox is killed five times | All 1,200 messages are there, in order |

## Changed tests

| Test | As strict? |
|---|---|
| Backlog at the rate of the link | Stricter. It did not exist at ac29d00. The long path's limit fell from 32 s to 15 s, and a new test requires 8 s on 20 seeds. Sixty other seeds pass, the slowest at 7.8 s |
| Flood repair; custody of a successor | Yes. The first has ac29d00's 100 ms again, and the second the 30 ms with which it was written |
| The store's tests of corrupt values, directories, the scrub and unknown versions | Yes, or stricter: most now require a repair where they accepted a loss |
| The deleted tests of bbolt, and of repairs from memory by the outbox and the marks | Yes. The engine's damage and scrub tests cover the mechanisms that replaced them |
| `TestArchivedRecordsLeaveTheLog` | Yes. The file size now includes the archive |
| `TestFullStoreAcceptsReserveWritesAndArchiveDeletions` | It no longer checked the completion reserve. `TestFullStoreTakesAMaydayAndGetsItsSpaceBack` now does |
| Read cursors, phones, photos and reports in the API and the service | Yes, for the new contracts |
| `TestTeamWithAnAbsentMemberCannotFillTheOutbox` | No. It waits 0.5 s before its direct message. Team and direct messages share an account, so a direct one is refused until the present member's receipts arrive |
| The migration of a format 1 inbox | No. A read during the move may now fail, where it returned everything |

The last two follow from design changes in [message-persons.md](message-persons.md). Each causes an explicit, temporary refusal, and they were not restored.

## Left

All of these were fixed later; see [storage-engine.md](storage-engine.md#when-a-read-error-is-permanent).

- A sector that returns EIO permanently still prevents a start if it lies in an active segment or in the newest inbox entries. Elsewhere in the inbox, the code stops a forward
  reader there. This follows from the rule that only a checksum mismatch condemns a record. It needs a decision on when a read error counts as permanent.
- A power cut that tears both headers and the first frame of a new segment is reported as a loss, although nothing synced is lost (1 of the 1,000 seeds).
- By reading only: overwrites and deletions are queued without a bound while a disk keeps failing, and the loss of `attachment/usage` leaves the earlier attachments undeletable.
