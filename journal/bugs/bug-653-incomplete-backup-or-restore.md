# 653: `backup` and `restore` succeed with incomplete data, or fail when they are needed

An independent test of administration, and a tester who followed the documents, found these on real processes. The last row is a part of 643.

| How it showed | Cause | Fix |
|---|---|---|
| A post's backup "restored" onto its replacement, which ran healthy and empty with the lost device's token | A node opened only the store of its own ID | `restore` lists its stores in `restored.stores`. A replacement adopts its predecessor's signed events, any other device shows the fault `backup`, and both replace the credentials |
| A camera's backup restored a damaged store, and a copy's camera store was not checked | The pattern of store names lacked `cam` | The pattern has it. A reader also drops the live files that the sixth release put into such a backup |
| An interrupted copy restored as 0 records | It was opened as a new store | A copy without a log, or of format 5 or later without its watermark, has a loss. So has a camera's store without its drone's |
| A copy over the old directory raised no fault | It replaced every log file | Each start and stop raises a number in the content of one file and in the name of another. An older copy lowers only the content |
| The backup of a full disk did not fit that disk | The import obeyed the margin for new data, left the ends of its log files empty, and did none of a full store's background work | It admits what the disk takes beside the log's head and reserve, ends each batch with the log's head, and reclaims space before it gives up |
| One unreadable file prevented every backup | Any error ended it | The file is skipped, and named in the last frame. `restore` deletes its beginning |
| A killed restore could not be repeated | Nothing said which entries it had moved | It lists them first, and the removal of that list completes the restore |
| A job command got the device's key through a link and a backup | The listing followed links | The files are read through `os.Root`, no link is followed, and each opened file is compared with the keys |

## Options

| Option | Verdict |
|---|---|
| Take archive files that a closed store's manifest does not list for a sign of an older copy | Rejected on paper. A failed move can leave them, and a store without later archive files has none |
| Take two numbered files for that sign | Rejected on paper. A newer copy over an older one, as a repeated `rsync` makes it, has two as well |
| Only lift the margin for an import | Tried. 40 of 60 seeded full disks still did not fit. With the other two changes, 2 of 120 smaller disks did not, until the import could take one spare of the reserve |
| Give a replacement the inbox too | Rejected. Its streams and receipts belong to the lost ID |

## Cost

One small synced file at each start, beside the start, and at each stop. `restore` of a copy reads its log twice. A backup omits what the data directory only links to.

## Tests

`field/backup_test.go` and `store/full_backup_test.go`. The trial `failed_restores` expected a disk of 36 MiB to refuse 27.5 MiB of records, which was this bug. It now requires a complete restore there, and a refusal at 32 MiB.
That refusal caught a first version of the fix, which left the log only two files.

## Open

- The new test found a fault of the store itself. With its blocks of 64 bytes, deleting all 1,200 archived records of a restored full disk in *random* order left the archive full for good in about one run of six.
  The likely cause is that the scattered dead extents outgrow the manifest's slack after the log has taken the last free space. In key order, which the test uses, it did not happen. It was not tried with real sizes.
- A copy that the sixth release made has no run number, so putting it over a newer directory may still raise no fault.
- An interrupted copy that has whole stores, and lacks only other files or a camera's whole store, is accepted.
- A replacement takes nothing from a copy of formats 1 to 4, and shows the fault.
