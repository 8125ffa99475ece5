# Bug 132: a file that shows a person is cleared

**Found by** the devices tester and the clients tester, both models. Later clients testers, also models, found the rows marked with an asterisk.

**Cause.** A file was `nobody_found` whenever its decoder had not complained. Zeros are valid JPEG data and valid samples, and ffmpeg conceals damage or stops early without an error.

**Fix.** A file is cleared only on evidence that all of it was read. Each byte of an image file must belong to an intact image. A video gets a pass over its bytes, container and packets before it is decoded.

| How it showed | Now | Test |
|---|---|---|
| A JPEG whose second half is zeros | The units must use up the scan's data, and a marker must follow. Runs of zeros are damage in raw samples too | `executor.TestFileWithZeroedDataIsNotCleared` |
| A SEQ frame with a damaged header | Unread data of a quarter of a frame, or 16 KiB, is an unreadable frame | `executor.TestDataThatNoImageAccountsForPreventsClearing` |
| A TIFF or FFF after another format | Every format is looked for | `executor.TestImagesOfDifferentFormatsAreAllScanned` |
| A border without data took the contrast | It is left out of the range | `executor.TestNoDataBorderTakesNoContrast` |
| A person in the second band of a TIFF | Each band but alpha is a frame | `executor.TestFurtherTIFFBandIsScannedUnlessItIsAlpha` |
| Lost packets or zeroed sectors in a video | A gap up to the next key frame | `video.TestLostTransportPacketsAreAGap`, `TestZeroedSectors…` |
| Joined MP4 files; a truncated AVI | The container's lengths are compared with the file's | `video.TestIntactClipIsClearedAndAJoinedOneIsNot`, `TestClipThatIsCutBetweenTwoFramesHasAGap` |
| Black bars hid the motion | Static parts are left out of the comparison | `video.TestStaticBarsAndOverlaysDoNotHideMotion` |
| A 16-bit video lost its low bits | It is stretched like a raw image | `video.TestPersonIsFoundInTheLowBitsOfA16BitClip` |
| Sectors of 0xff, as erased flash reads\* | They count like zeros | `executor.TestFileWithErasedSectorsIsNotCleared`, `video.TestErasedSectors…` |
| A second RTSP track, or a track that starts late in a file\* | A gap | `video.TestLogOfAStreamGivesItsTrackCount`, `TestTrackThatStartsLate…` |
| Gaps omitted unscanned parts\* | A gap reaches the next key frame, or the file's stated end | `video.TestGapOfATruncatedWMVReachesItsStatedEnd` |
| Damage in a WMV file dropped frames without a message\* | A pause in the timestamps is a gap if unread bytes or zeroed sectors lie there | `video.TestZeroedSectorsAnywhereInAWMVAreAGap` |

## Wrong guesses

The first fix knew only zeros. Runs of 0xff need more care, because they also are saturated pixels and H.264 filler, so in a TIFF or a video only whole sectors count.
It also took a JPEG that is padded to a block size for one with a lost frame (`executor.TestPaddingToABlockSizeIsNoLostFrame`).

I expected ffprobe to list the packets of a late track. Version 5.1 omits them, and only its final count of streams shows the track.

## Cost

A video is read twice more before its first frame is scanned; this was not timed. A track that starts late is a gap even if it is audio.
Of 909 sample files, none changed its verdict because of these checks, and 17 intact generated videos in different containers and codecs got no gap.
One of nine further WMV files, with H.264 and silent uncompressed audio, got a false gap, as an MPG file with such audio did. [A later fix](bug-new-interleaved-audio.md) removed that.
A flipped bit in a format without a checksum can still go unnoticed.
