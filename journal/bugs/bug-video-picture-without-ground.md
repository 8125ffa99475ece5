# A video's picture that did not show the ground was scanned as if it did

**Found by** an independent test of cameras and videos.

**How it showed.** In four cases a person was missed, and the post's map showed their ground as searched: frames after zeroed sectors, the gray frames of an
H.265 stream before its first key frame, frames after an RTSP camera had dropped three over TCP, and a frozen picture while the subtitles moved 63 m.

**Cause.** A gap was only a note in the video's report. Each frame became an ordinary job, whose footprint went to the post by itself. The last three cases gave no gap at all.

**Fix.** `video/integrity.go` decides whether a frame is impaired. Such a frame has the XMP property `VideoGap`, which the image decoder turns into a miss warning. It is still
scanned for people, but is `inconclusive` and clears no ground, whether a command, a handheld or a camera submits it.

- A clip's frame is impaired from damage to the next key frame, after a change of size, and if it is clipped.
- An RTSP stream is discarded until its first intra frame, for at most 10 s, unless it is H.264, whose decoder waits by itself. It is impaired from an error or a loss until the next key frame, or for 11 s if it has started by intra refresh.
- A loss shows in the RTP sequence numbers, which ffmpeg checks over TCP only with a reorder queue, or in a step of the timestamps of over 1.5 intervals.
- A picture that stays the same while the telemetry moves the view by an eighth is frozen. It is a gap, and its frames get no ground position.

**Options and wrong guesses.** Dropping impaired frames would lose the people whom they do show. Waiting for a key frame of H.264 too left a stream with periodic intra refresh impaired for good, as a run with mediamtx showed.
Timestamps alone miss regular losses, and sequence numbers alone miss a relay that packetizes again. A loss during ffmpeg's probing is logged before the first frame, and was at first discarded with the errors of a late join.

**Cost.** Not timed: one comparison of thumbnails for each examined frame. Over UDP, packets that are reordered by more than 16 now count as lost. A camera that pauses, as for its shutter, has a gap until its next key frame.
Ground without any variation along the flight, such as calm water behind a sensor's fixed pattern, may read as frozen.

**Tests.** `video/integrity_test.go`.

**Open.** A frozen frame within the first eighth of a view keeps its pose. A freeze without telemetry, and a clip whose recorder omitted frames without a trace in the container, go unnoticed.
A stream with intra refresh that is H.265, or that started at a key frame and then had a loss, clears no ground until its next key frame.
A damaged frame may give a false or second finding.
