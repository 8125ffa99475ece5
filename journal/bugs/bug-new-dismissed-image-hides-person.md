# A dismissed image hid another person

**Found by** an independent test of the clients.

**How it showed.** A post dismissed a false alarm of 25%. A second detector then found the real person of that image with 99%, and the finding stayed closed as "not a person".

**Cause.** A further scan counted as seen if an earlier one of its image had as many detections. Of two scans, only the one with more detections gave the probability.

**Fix.** Each detection needs a counterpart in the scan that the post has acted on: the same job kind, and the same confidence in the same frame or a matching ground position (`fold/rescan.go`).
Otherwise the finding is new again. A scan whose unmatched detection is the likeliest also counts for the probability.

**Options.** Pixel coordinates would match exactly, but no stored or released report has them. Comparing only the kind would miss another build or a corrected result of the same kind.

**Cost.** A second detector that repeats a dismissed false alarm reopens it once. A sighting has the field `kind`.

**Test.** `TestDismissedImageHidesNoOtherDetection`.

## Open

- Another result of the same kind within the match distance of a dismissed detection, 3 to 25 m, still counts as that detection.
- An open, acknowledged finding takes the higher probability but stays acknowledged, unless its number of people rises.
