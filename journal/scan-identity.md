# Scans are identified by content

**Problem.** Keys came from paths, batches from file lists beside the profile, and the owner of an `.SRT` file from modification times. Each counterexample had added a rule, and six known issues and
a further bug remained: forgotten withdrawals, split batches, a card that joined the batch of a card that it contained, and the positions of another flight.

## Batches

Two tests demanded opposite things of the same input. A card that has lost one file and gained one was to continue its batch, and two cards with one common file were to stay apart. No rule on file lists can do both.

| Option | Result |
|---|---|
| The idempotency key names the batch | Withdrawing one card's false alarms ends another card's true findings |
| The set of contents names the batch | Safe, but a resumed command leaves earlier jobs in another batch, so one withdrawal misses them |
| **That, and a job is in the batch of each request that returns it** | A batch is exactly its command's images. It costs one empty record for each further label, and the file lists go |

A random test replaces nine case tests: cards that grow, shrink, nest and overlap, under random names.

## Withdrawals

`--watch` found a video's earlier reports through batch labels, frame names and a journal of unconfirmed requests. Each frame's job now carries a `source` that starts with the video's digest, and the handheld lists jobs by it.
No interruption can lose that, because it is part of the job. The source also has the frame's offset and a digest of its pixels: the offsets of a joined video start again, and the name's tenths of a second can repeat.

I first wanted to identify an image by its pixels too. That would merge equal pictures with different positions, and so could hide one of two findings. An image keeps its file's digest.

Jobs of earlier releases have path keys. Listing the whole ledger to find them by content would make each keyed command linear in the mission's jobs, so `GET …/jobs` looks up a key instead. Repeating
`submit --idempotency-key` for 290 images took 2.5 s with those lookups, and 3.1 s before (single runs on a busy host).

## .SRT files

One stateless rule replaces the comparison with earlier scans, three fields of modification times and the advice to `touch` both files: the file starts at the video's creation time, or the user chooses it.
Subtitles that state no time cannot meet that, and are used if their duration fits, with a mark. The cost is that a converted video without a creation time needs `--trust-srt`.
No real DJI video was at hand, so the 5 s tolerance is unconfirmed.

## Test patterns

Color bars lie on no curve, but have too few colors of equal luma for the palette measure to notice. A rule on hues alone would refuse rainbow palettes, so it asks for five pure hues in flat areas that fill 45% of the picture.
It refuses ffmpeg's `testsrc`, `testsrc2`, SMPTE and PAL bars at three sizes, and none of 1,743 real images in two rainbow palettes. A fractal at 320 × 240 still gives one detection.

**Size.** Submitting, watching and the sidecar rule had 1,569 lines, and have 1,414. `ui/cli` went from 3,109 to 1,951 lines. One duration constant (`maxCopyDuration`) is gone, and no packet type is new.
