# One report per watched image, and a table that stays whole

## Problem

`submit --watch` identified a file by its path, size and time, and took it as complete after one unchanged second. With a copy that stalled for 3.5 s and was then moved into a
subdirectory, b029730 made three jobs: one failure and two survivor reports. Its GeoJSON was invalid until the command ended, and a restart with `>` lost all rows.

## Decisions

**The content is the identity.** The inode would be cheaper, but a move between file systems changes it, and FAT cards have no stable ones. The file is read anyway.

**Completeness has two tests.** A longer quiet time would delay every image and still fail on a longer stall. Decoding the last frame catches a cut inside a frame, but not an MJPEG file that
stalls between two frames. A read lease, which Linux refuses while a writer has the file open, catches that, but not a writer that closes and reopens, another user's file or a network
file system. The test has one case for each. The same copy and move now give one job. A stall of over a minute still gives two, because a damaged file must be reported eventually.

**The journal holds the rows, and the table is rebuilt from it at each start.** Appending to an `--output` file would need the table and the journal to agree after a crash, and the
documented `>` would still lose rows. Rewriting the file for each row takes quadratic time. In a regular file, each GeoJSON row overwrites the closing brackets and writes them again.

**GeoJSON keeps a feature per file** beside those per person and footprint, because otherwise a file that was not scanned would vanish from the table.
