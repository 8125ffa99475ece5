# Bug 131: a file is never scanned, or its survivor is never reported

**Found by** the clients tester and the tester of the leads, both models. The second clients tester, also a model, found the damaged record of a video. Most causes are one mistake: a failure was recorded as an outcome.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `--watch` never scanned the rest of a video that was copied again during its scan | It journaled the content as finished after any decoder error | A video that changed during its scan is scanned again. One with an error is journaled as partial, and tried again after a copy or a restart | `cli.TestWatchScansAVideoAgainAfterAReadError…` |
| `--watch` skipped another image with the same name, size and time | It trusted those three for ever | A claim includes the inode and the change time, and ends when the file leaves the listing. After a restart only the digest counts | `cli.TestWatchScansAnotherImageWithTheSameNameSizeAndTime` |
| One failed frame ended `--watch` at every start | An error of one file counted as an error of the command | It writes the row and continues | `cli.TestWatchContinuesAfterAVideoWhoseFramesFail` |
| Withdrawing one card withdrew another's survivors | A label was a directory's name and the second | It ends with a random code | `cli.TestBatchesHaveDifferentLabelsUnlessOneResumesTheOther` |
| A killed ffmpeg ended a video, which was then deleted | Every error was final | Up to five attempts, on the handheld and in `submit` | `clips.TestVideoIsScannedAfterItsDecoderWasKilled`, `cli.TestSubmitScansAVideoWhoseDecoderWasKilled` |
| A damaged or unreadable index entry left a due report unsent | The start cleared the report's flag, or left it to the next start | It searches the ledger for the key, and repeats a failed read | `service.TestDueReportIsSentAfterAStartThatCannotReadItsJobsKey` |
| A damaged `record.json` made an accepted video vanish | It was only logged | The clip is scanned with the default options, and the fault `videos` is raised | `clips.TestVideoWithADamagedRecordIsScannedAndRaisesAFault` |

Three smaller faults of bug 308 had the same causes. A telemetry file that arrives late now changes a video's identity, an empty file gets its row after a minute, and a run with `--no-report` has a journal of its own.

## Wrong guesses

I first left a partial video out of the journal. Its row, with the people found so far, would then vanish from the table once the card is removed. The row is now kept, and a repeated failure adds no second one.
The inode alone is no identity, because FAT invents inode numbers at each mount.

## Cost

After a restart, `--watch` reads every file once more to compute its digest. This was not timed. A video that is scanned again with its telemetry reports its people again, now with positions.
A video with a rebuilt record loses its name, its batch and its uploader, and may report a frame twice.

## What a second tester broke

The second operator's tools tester, a model, found eight faults in and around this fix.

| Fault | Fix | Test in `cli` |
|---|---|---|
| `--watch` scanned a partial video again, but its frames' keys returned the same failed jobs | Each run retries a failed frame once with `retry_of` | `TestWatchRetriesTheFailedFramesOfAnEarlierRun` |
| Two cards at one path, with one idempotency key, had one label, so a withdrawal closed both | The label derives from the first file's path, not its directory | `TestBatchesHaveDifferentLabelsUnlessOneResumesTheOther` |
| The separate journal of `--no-report` dropped the rows of the previous release | It starts as a copy of the shared journal | `TestRunWithoutReportsKeepsTheRowsOfTheSharedJournal` |
| A passing read error deleted a finished video's result. I had made the very mistake of taking a failure for an absence | Only a record that was read and is invalid is deleted | `clips.TestFinishedVideoOutlastsAFailedReadOfItsRecord` |
| Late telemetry reported a withdrawn video again | The second scan of a withdrawn video sends no report | `TestLateTelemetryDoesNotReportAWithdrawnVideoAgain` |
| Of three empty files, two were "already scanned" | Only scanned content counts as finished | `TestJournalRecognizesOnlyScannedContentUnderAnotherName` |
| A video from the previous release's journal got a second row when it was moved | Telemetry is recognized by its size, which old entries have too | The same |
| One video ended `--watch` with a custom kind | It is an error of that file | `TestWatchGivesEachFileThatItCannotScanARow` |
