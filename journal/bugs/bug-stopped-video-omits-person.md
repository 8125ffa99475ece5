# A video that was stopped after a restart omitted the person whom it had reported

**Found by** an independent test of the clients and connectors.

**How it showed.** It finished as `not_scanned` without a detection or a gap, while the post had its five findings.

**Cause.** The outcome had only the frames of the present pass, and a restart begins a new one at the first frame.

**Fix.** A pass that ends with an error adds the detections of the video's jobs that it has not reached, from the ledger. Its gaps remain. Decoding up to the last earlier job would keep the tracks, but a stop would then wait for a decoder, or for ever without ffmpeg.

**Tests.** `TestVideoThatIsStoppedAfterARestartListsThePeopleOfItsEarlierPass`.

**Open.** The added frames lack the picture's shift, so a person without a position is listed once for each frame, and a warning says so. A job that is still running at the stop reports its person, but is not in the video's result.
