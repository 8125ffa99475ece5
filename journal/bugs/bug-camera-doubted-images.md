# A camera's doubted images stayed unscanned without a fault

**Found by** an independent test of the clients and connectors.

**How it showed.** After the exclusion of a faulty drone, 9 of a camera's 60 images were `not_scanned` for good. Their files were on the drone, and it showed no fault.

**Cause.** The auditor of the camera's jobs never looked at a final job again.

**Fix.** It lists the jobs that are in doubt, and submits the retry of each whose image is still a whole file of the directory. The pose comes from the last hour's history, as for a new file.
The others raise `camera_scans` for an hour. The auditor follows a retry like its first job.

**Cost.** One pass over the camera's ledger every 10 s, or after 100 times the duration of the last pass if that is longer.

**Test.** `TestDoubtedImageIsScannedAgainOrIsAFault`.

**Open.** A frame of a stream or a video, and a segment of a recording, raise the fault but are not scanned again. Nor is a doubted result that has detections.
