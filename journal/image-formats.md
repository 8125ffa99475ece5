# Whole files, and rainbow palettes

## Every frame

**Problem.** An MJPEG file with a person in its second frame was "nobody found". MPO, animated PNG, concatenated PNG or TIFF files, and TIFF stacks with one
directory had the same cause: each reader stopped at the end of the first image.

Each reader now returns its length, and one loop continues after it, which replaced SEQ's own loop. Refusing every file with trailing bytes was no option, because each recent DJI
file ends with a second JPEG. That one is skipped only if the multi-picture index calls it a thumbnail and gives its length. Other trailing data is searched for the
signatures of image or video data, which make the scan inconclusive. No sample file of a real camera gained a frame or a warning.

## Progressive JPEG

Package image/jpeg counts restart intervals in interleaved units even in a scan of one component, and so refuses valid files. Removing the markers would need a decoder anyway.
Package jpegrows now decodes these files with its own tables and transform, and image/jpeg remains for CMYK. Arithmetic coding and 12-bit samples are still refused.

## Palettes

**Problem.** The luma of a rainbow rises and falls, so a warm person becomes a ring.

A table of known palettes was not built: the few false-color sample pictures already have several different ones. Instead the colors are clustered, adjacent pixels
connect the clusters to a tree, and its heaviest path is the palette.

| AP50 on 97 validation images, JPEG quality 90 | Gray | Jet | Turbo | Matplotlib's rainbow | FLIR-like rainbow | nipy_spectral |
|---|---|---|---|---|---|---|
| Luma | 0.83 | 0.58 | 0.63 | 0.59 | 0.27 | 0.18 |
| Position on the path | 0.83 | 0.81 | 0.80 | 0.81 | 0.79 | 0.67 |

These scores hid a fault that real pictures showed beside their sensor counts. White text and mixed colors at edges extended the path of ironbow pictures, and one came out negative. The path
now makes no long jumps, and the luma is kept unless common colors reverse it or the path passes through green. That left 7 of 17 pictures inverted, and cost at most 0.006 above.
One small person on cold ground has too few pixels to trace the warm half, which the busy validation scenes never showed. A path from blue is therefore continued through yellow to red.
The warning stays, because chroma subsampling blurs small people. Such a JPEG is no longer streamed as it is, since the row decoder returns only luma.
