# A confirmed upload was dropped, rewritten or scanned in part

**Found by** an independent test of cameras and videos.

**How it showed.** One start without ffmpeg finished and deleted every waiting video. One failed listing made a video 404 without a fault. One failed read of a record replaced it
by the defaults, which undid a withdrawal and took the video from its phone. A stored `.ts` file that had lost its end read `nobody`.

**Cause.** The library took each failure of its environment for a fact about the video, and never compared the files with their digests.

**Fix.** Only an outcome that the uploaded content itself causes is final.

- `clips/load.go` repeats a failed listing or read each second, with the fault `videos`. Meanwhile the affected requests get 503, and a withdrawal is remembered. Only a record that was read and is invalid is rebuilt.
- After a failed attempt, the scan waits with the fault until ffmpeg and ffprobe can start: they are installed, isolated, and answer `-version`. A video whose decoder is killed in each attempt keeps its file for the next start.
- Each attempt ends with a check of both files against the record's `request_digest`, which every release has stored. A mismatch makes the whole video a gap, with an error and the fault.

**Options.** A new digest of the `.SRT` file was not needed. Rebuilding a record after a long failure was rejected, because it sends withdrawn reports.

**Cost.** One more read of each uploaded video, with SHA-256. It was not timed.

**Tests.** `clips/recovery_test.go`.

**Open.** The frames of a changed file are submitted before the check, so damage that the decoder does not notice can still clear their ground. A withdrawal of a video whose record is unreadable does not outlast a restart.
