# Zeroed sectors beside silent audio gave "nobody found"

**Found by** the camera tester, a model.

**How it showed.** 4 KiB of zeros erased a person from a WMV2 video, which got no gap. A sweep over 20 pairs of container and codec then showed undetected losses in AVI files, and with MJPEG in MOV.

**Cause.** Only six codecs got the checks of WMV blocks. With another, a run of zeros counted only if both ends were sector boundaries, which fails once it merges with silence. The AVI demuxer silently skips a chunk without an ID, so no listed frame overlapped the run.

**Fix.** The WMV, MS-MPEG4 and H.263 codecs get the same checks. With any codec, zeros in a WMV block header or an AVI chunk ID are damage. So is a run that covers the header of a frame, or reaches from a sector boundary into the next packet, except with uncompressed video, MPEG-1 and MPEG-2.

**Wrong guess.** That the list of codecs was the only cause.

**Test.** `video.TestZeroedSectorsThatAdjoinSilenceAreAGap`. The sweep, with 24 losses for each pair, now misses none that changes the picture. WMV3, VC-1, MS-MPEG4 v1 and H.263 were not tested.

**Cost.** Up to 24 MiB for a second list of runs. None of 51 intact videos with flat areas and silence counted as damaged.

**MPEG-1 and MPEG-2 in MOV** still lost whole frames without a gap, as the fourth clients tester, a model, showed. Their stuffing never precedes a frame's start code, so zeros there now count as damage.
A sweep then showed that ffmpeg's parser appends such an MPEG-1 frame to its predecessor, so the packets of those files are listed without the parser. `video.TestZeroedMPEGFrameBetweenSilentAudioIsAGap` fails without these changes.
