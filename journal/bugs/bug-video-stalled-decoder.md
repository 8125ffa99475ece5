# A stalled decoder stopped a camera's videos without a fault

**Found by** an independent test of cameras and videos.

**How it showed.** After a read of one video had stalled for 48 s, `/healthz` was ok, and a later video with a person was not scanned.

**Cause.** Only listings and images were watched. The digest and the probe have had a watch since bug 614, but the inspection and the decoding had none.

**Fix.** `video.WithProgress` reports each chunk, packet and frame. After 30 s without one, the camera raises `camera_video`, ends the decoder, continues with its other videos, and tries this one again later.
The time in which a frame waits for the swarm does not count. The 8 s of other reads were rejected, because ffmpeg runs at a low priority.

**Tests.** `TestStalledDecoderIsAFaultAndIsStartedAgain`.

**Open.** A read that blocks in the drone's own process, or that a signal cannot end, raises the fault but still delays the other videos. `docs/known-issues.md` lists it.
