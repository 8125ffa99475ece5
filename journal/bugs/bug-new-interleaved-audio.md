# Audio between the parts of a frame made false gaps, and hid real ones

**Found by** the authors of the fixes, who are models.

**How it showed.** An intact WMV or MPG file with H.264 and silent, uncompressed audio was `inconclusive`. A check of the fix showed the reverse too. Each sector of two files with a tone was zeroed in turn.
Of the sectors whose loss changed the decoded video, 81 of 424 in the WMV file and 113 of 386 in the MPG file gave no gap.

**Cause.** A frame was taken to occupy as many bytes of the file as it has, from its position on. These formats spread it over blocks, with headers and audio in between.

**Fix.** Runs of zeros are also sought in the video track's own bytes, as ffmpeg extracts them. A run that covers a block's header is damage, because the demuxer silently skips that block. Other runs in a file with uncompressed audio are silence.
In a file without silence, a run of whole sectors within a block is damage too. All 810 sectors now give a gap, with the tone and with silence.

**Wrong guess.** Ignoring the silence alone left 32 of the 810 without a gap.

**Test.** `video.TestSilentUncompressedAudioIsNoDamage` and `TestZeroedSectorOfAFrameThatIsInterleavedWithAudioIsAGap`.

**Cost.** Such a file is read once more if it has a run of zeros.
