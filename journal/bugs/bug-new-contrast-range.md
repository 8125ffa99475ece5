# A fire, or calm water, hid a person

**Found by** two clients testers, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A raw frame with a large fire and a person was `nobody_found` | The range of intensities follows the first and last decile. A fire on over a tenth of the frame set it, and flattened the ground | A range beyond 600 noise steps and 64 widths of the scene's densest part is cut down, with a warning that prevents clearing | `executor.TestLargeFireTakesNoContrast` |
| A person on a roof in flood water was `nobody_found` if the roof covered under a tenth of the frame | Both deciles were the water's, so the whole roof was white | A block of 24 by 24 pixels that has contrast, and lies near or beyond an end of the range, widens the range. If that would exceed 600 steps, the frame gets the warning | `executor.TestSmallSurfaceThatDiffersFromAUniformSceneIsSearched` |

The person on the tester's roof now has a confidence of 0.94. Both scenes are synthetic.

**Wrong guess.** The first fix used the histogram alone. A histogram cannot tell a roof from scattered hot objects, which may saturate without harm.

**Cost.** A raw frame that shows a fire or the sky, and nobody, is often `inconclusive`. Of 909 sample files, one differs from f086509 at the same threshold: a FLIR sample gains the warning and a detection.
This fix caused [another bug](bug-new-surface-takes-contrast.md). Finding the blocks takes two more passes over a frame whose range was limited; this was not timed.
