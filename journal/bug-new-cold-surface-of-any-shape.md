# A person at the end of a cold wall was cleared

**Found by** the second devices tester, a model.

**How it showed.** Synthetic raw frames were `nobody_found` with a person at a wall's end or corner, on a short wall, or with a shore in view (12 of 12).

**Cause.** The [earlier fix](bug-new-person-fills-narrow-surface.md) needs a straight surface on both sides of the person, and takes a large shore for a part of the scene.

**Fix.** `thermal/cold_surface.go` ignores the shape, and takes the scene from the densest 30% of the histogram. A small or narrow surface that is much colder gets the warning if it has any warmer part. A first version required a whole cell of 2 by 2 pixels between the levels of the wall and the scene, and still cleared the four frames at −4 K. A second one also searched textured scenes, and warned for 193 of 290 HIT-UAV images that were converted to raw counts. The scene must therefore be uniform.

**Test.** `executor.TestPersonOnAColdWallOfAnyShapeIsNotCleared`.

**Cost.** A blurred edge counts too. None of those 290 images gets the warning from this check. One of 13 sample files of real cameras changes from `nobody_found` to `inconclusive`. The check was not tried on 8-bit pictures, where a dark overlay would be such a surface. Those and textured scenes stay open (`TestKnownIssuePersonOnAWallOfAPictureIsCleared`).
