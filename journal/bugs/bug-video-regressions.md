# The detection of impaired frames harmed two ordinary cases

**Found by** [an independent test of that fix](../check-of-video-fixes.md). No further independent test has tried these two corrections.

| How it showed | Cause | Fix |
|---|---|---|
| A hovering camera read as frozen after 2 m of GPS drift, and a person lost their position | The shift was compared only with the view's size, and a freeze lasted until the picture changed | The shift must also exceed the position's uncertainty, and a freeze ends when the position returns |
| A stream delivered nothing for 15 s after its RTP sequence numbers had stepped back | The queue that makes ffmpeg report missing packets also discards those as late | Five discarded packets without a frame end the connection, and the camera connects again |

Removing the queue was rejected, because a loss in a stream's first frames would then go unnoticed.

**Cost.** A real freeze is noticed only after the uncertainty's distance. A step back still costs a gap until the new connection's first key frame, which 843f9177 did not have.

**Tests.** `video.TestPositionThatDriftsOrJumpsDoesNotFreezeAHoveringCamera` and `TestStreamWhoseSequenceNumbersStepBackEndsAtOnce`. The finder's hover passes on real processes.
Its mock camera did not complete its flight once the connection was ended, so the second fix is not shown to find that person.
