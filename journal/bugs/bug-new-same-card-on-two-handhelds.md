# Scanning one card on two handhelds raised a finding's probability

**Found by** a clients tester, a model. Two images of one pass gave 70%, and 84% after a second handheld had scanned them too.

**Cause.** The fix of [bug 211](bug-211-positions-and-notices.md) compared a sighting only with those that were counted. The second handheld's second image was neither a copy of the first image nor from its sender.

**Fix.** All copies of an image are compared with all copies of the counted ones. Comparing with every earlier sighting would have joined a whole flight into one view, through a chain of images 2 s apart.

**Test.** `console.TestImagesOfOnePassRaiseNoProbabilityOnASecondHandheld` fails without the fix. **Cost.** One comparison of digests for each pair of a person's sightings.
