# `submit --watch` never finished a partly scanned video

**Found by** the camera tester, a model.

**How it showed.** A restart printed "not scanned again" after the next flight's .SRT file had arrived, or after the video was copied again beside its own. The person in the rest was never reported.

**Cause.** A partial scan with positions counted as ended, to protect those positions. [The check for stale files](bug-new-stale-subtitles.md) also rejected the file that the first scan had used.

**Fix.** Only a complete scan prevents another. A file of the recording that the same content was scanned with is never stale.

**Test.** `cli.TestWatchFinishesAPartialScanWithoutTheNextSidecar` and `TestWatchFinishesAPartialScanOfACopiedVideoWithItsOwnSidecar`.

**That fix caused a regression**, which the fourth clients tester, a model, showed. A damaged video never finishes, so the next flight's .SRT file started a scan without positions, and one located finding became five.
A frame's idempotency key depends on its telemetry.

**Second fix.** The command keeps a copy of the .SRT file beside its journal until a scan is complete, and uses it if the file is replaced or removed. The earlier frames find their jobs again, and the rest gets positions.
Treating a recurring gap as final was rejected, because a read error can recur too.

**Test.** `cli.TestWatchReportsADamagedVideoOnceAfterItsSidecarIsGone` and `TestWatchFinishesAPartialScanWithACopyOfItsSidecarAndThenDeletesIt` fail without it.

**Cost.** The copy for a damaged video is never deleted. If the copy cannot be written, the command says so, and a repeated scan has no positions.

**A kill before the first result.** The tester of the copy, a model, killed the command while its first frames waited for coverage. The journal named the .SRT file only once the first job had ended, so the restart ignored the copy,
and 12 reports had the next flight's position. The journal now names the file before the first request, because any request can create a job.
`TestWatchUsesTheCopyOfItsSidecarAfterAnInterruptionBeforeTheFirstResponse` fails without that. It costs one more line for each such video.

**A file that no job has used.** That fix was a regression, as its tester, a model, showed: a wrong .SRT file that was found while the handheld was down excluded its correction, and 3 of 3 reports were 3 km off.
A request may create a job, but need not. The journal now has the batch and the input's digest of each request until a job is known, and the next scan looks for these among the handheld's jobs. The file counts only if one exists.
`TestWatchReplacesASidecarThatNoJobHasUsed` fails without the fix. It costs about `--parallel` lines for each such video, and one listing of the batch after an early interruption.

**Two gaps in the use of the copy.** The documentation tester, a model, replaced the .SRT file between its copy and the scan. The scan read the card again, had no positions, and was journaled as complete with the right file. It now reads the copy
(`TestWatchScansWithASidecarThatIsRemovedAfterItWasCopied`). The tester also interrupted the second scan of a video whose .SRT file had arrived late. The video counted as finished, so the copy was deleted or ignored.
A scan with positions now stays open from its first job to its complete row (`TestWatchRepeatsAnInterruptedRescanWithTheCopyOfItsSidecar`). Both tests fail without the fixes, which add nothing to the journal file.

**A confirmed middle frame.** The tester of the journaled requests, a model, killed `submit --watch --batch` while several frames waited for coverage. After a withdrawal and two corrections of the .SRT file, the finding was open again.
Only the latest request was confirmed, and its job was taken for the first frame's. A rescan's job for that middle frame then looked like another video's. Every request with a job is now confirmed, and the job with the lowest offset counts as the first.
`TestWithdrawalIsRememberedAfterAnInterruptionOfParallelRequests` fails without the fix. It costs about `--parallel` more lines, and as many requests at each rescan, after an early interruption.

**An emptied .SRT file.** The same tester emptied the file after an interrupted rescan. The video then had the size of its finished first scan, so the rescan was not repeated. An empty file now counts as none.
The case `emptied` of `TestWatchRepeatsAnInterruptedRescanWithTheCopyOfItsSidecar` fails without the fix.

**A lost first request.** The tester of those fixes, a model, withdrew a video's reports, and interrupted the scan of a second video with the same name and `--batch` while a proxy held its first frame's request. The resumed command printed "1 possible survivor", but the post had no open finding.
This was a regression of the journaled requests. The lowest confirmed offset, 0.5 s, was taken for the first frame's. The other video had no frame of that name, so its withdrawn reports counted as this video's.
A job of that video name that has a lower offset and is not in the journal now also counts as another video's, and nothing is muted. `TestWithdrawalDoesNotMuteAnotherVideoWhoseFirstRequestWasLost` fails without the fix.
The cost is on the safe side: if that job is the video's own but is missing from the journal, a rescan repeats the withdrawn reports.

**A kill without an .SRT file (open).** The same tester killed `submit --watch --batch` while the first frames of a video without an .SRT file waited for coverage, and added the file before the restart. After a withdrawal and a correction of the file, the finding was open again.
`recordFrameRequest` journals no request without a recording ID, so the first frame's job counts as another video's, and nothing is muted. This is no regression. There was no time for an attempt at a fix.
The test is `TestKnownIssueWithdrawalIsForgottenAfterAKillWithoutASidecar`.

**A cost of the fix for a second video of the same name.** Its tester, a model, resumed the journal of an earlier release, which names no job of the first frame. The video's own earlier frames then count as another video's, and a rescan repeats withdrawn reports
(`cli.TestKnownIssueWithdrawalIsForgottenWithAJournalOfAnEarlierRelease`). The fix stays, because a repeated report is better than a survivor who is never reported. Applying its rule only to jobs of a journaled start is untried.
