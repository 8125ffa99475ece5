# A new enrollment repeated or lost the reports of a TIFF file that had grown

**Found by** the authors of the fixes, who are models.

**How it showed.** A drone that was enrolled again reported the first page of a TIFF file again if the file had gained a page. The fix showed the reverse too: if only the last page's report had been delivered, the whole file was skipped.

**Cause.** The log of delivered reports knew a TIFF file by all of its bytes, although a job scans only its new pages.

**Fix.** The camera stores which pages each job scans, and logs those pages when the job's report is delivered. A later job skips exactly the logged pages.

**Test.** `camera.TestGrownTIFFIsNotReportedAgainAfterANewEnrollment` and `TestPageWithAnUndeliveredReportIsScannedAfterANewEnrollment`.

**Cost.** Each TIFF job stores a record with 38 bytes a page, and each reported page adds a line to the log.

**A regression.** The second devices tester, a model, found that a TIFF photo that was geotagged after its report got a job without frames, because a page's key covers only pixels. If every page has a report but the file has changed, its last page is now scanned again, as before this fix (`camera.TestTIFFWhoseMetadataChangesAfterItsReportIsScannedAgain`).
