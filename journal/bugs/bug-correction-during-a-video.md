# `submit` cleared a video although a frame was corrected during its scan

**Found by** a reading of the code in an independent test of the clients.

**How it showed.** The video ended as `nobody_found`, while the job of its first frame had been corrected to `people`.

**Cause.** The video's report had each frame's result as it was at the time of its arrival.

**Fix.** At its end, the command lists the batch's jobs with a detection or a doubt. If a correction has changed a finding that it has used, it reads the video once more. The frames find their jobs by their keys, and a doubted one is scanned again. That costs one listing for each video.

**Tests.** `TestVideoFollowsACorrectionThatArrivesDuringItsScan`.

**Open.** A live stream cannot be read again, and a correction during the second reading is missed.
