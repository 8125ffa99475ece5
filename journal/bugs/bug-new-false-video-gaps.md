# Intact videos got gaps

**Found by** the devices tester, a model.

**How it showed.** Constant-rate MPEG-2 in an MPG file, and an AVI file padded with zeros to 64 KiB, got a gap and an error exit.

**Cause.** The fix of bug 132 took stuffing that starts at a sector boundary by chance for a lost sector, and the padding for another recording.

**Fix.** Zeros that end one pack of an MPEG-1 or MPEG-2 program stream are left to the decoder, which reports missing macroblocks. Zeros that only fill a file's last block are accepted, unless the file is FLV or fragmented MP4, whose lost end looks the same.

**Test.** `video.TestStuffingInAProgramStreamIsNoGapButTheLostEndOfAPackIs` and `video.TestZerosThatFillTheLastBlockAreNoGapUnlessFragmentsMayFollow`.
Of 66 copies of one MPG file with the end of a pack zeroed, each still gave an error.

**ADPCM.** The third clients tester, a model, found that silent ADPCM audio in a WMV file still gave a gap. Its zeros now count as those of PCM do (`video.TestSilentUncompressedAudioIsNoDamage`).
