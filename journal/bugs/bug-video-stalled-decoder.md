# A stalled decoder stopped a camera's videos without a fault

**Found by** an independent test of cameras and videos.

**How it showed.** After a read of one video had stalled for 48 s, `/healthz` was ok, and a later video with a person was not scanned.

**Cause.** Only listings and images were watched. The digest and the probe have had a watch since bug 614, but the inspection and the decoding had none.

**Fix.** `video.WithProgress` reports each chunk, packet and frame. After 30 s without one, the camera raises `camera_video`, ends the decoder, continues with its other videos, and tries this one again later.
The time in which a frame waits for the swarm does not count. The 8 s of other reads were rejected, because ffmpeg runs at a low priority.

**Tests.** `TestStalledDecoderIsAFaultAndIsStartedAgain`.

**Reads that nothing ends.** A read that blocked in the drone's own process raised the fault, but still held the other videos for as long as it lasted. Each read of a video now runs in a goroutine, which the camera abandons
after 8 s without progress, or 8 s after it has ended the decoder. That file is not read again until the goroutine returns, so each stalled file costs one thread and one delay.
Scanning videos in parallel was rejected: each decoder takes a core of the drone. The test is `TestStalledVideoDoesNotBlockTheOtherVideos`.

**Open.** A stalled listing or `stat` still holds every file, with a fault.
