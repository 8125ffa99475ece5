# A hot roof elsewhere in a frame hid a faint person

**Found by** the devices tester, a model.

**How it showed.** A synthetic raw frame with a person 2 K above uniform ground was `nobody_found` if it also showed a roof at +40 K. f086509 found the person. A person on a dike up to 24 pixels wide was cleared too.

**Cause.** The [fix for a roof in flood water](bug-new-contrast-range.md) widened the one range of intensities in which a frame was scanned. No single range gives both the ground and the roof their contrast.

**Fix.** Such a frame is scanned in the widened range, in that of the bulk, and in that of the surfaces, and the detections are joined. A connected saturated region of 256 pixels counts as a surface, whatever its shape.
A frame of a 16-bit video travels as one 8-bit picture, so there it is a gap.

**Test.** `executor.TestHotOrColdSurfaceTakesNoContrastFromAFaintPerson`, `executor.TestPersonOnANarrowSurfaceIsFound` and `video.TestHotSurfaceInA16BitClipIsAGap`.
A person who fills the width of a surface 15 K colder than its surroundings was [still cleared](bug-new-person-fills-narrow-surface.md).

**Cost.** Such a frame takes two to six scans and is not split among drones. The results for 330 sample files, 290 of them from HIT-UAV, are unchanged. False alarms in real raw frames with such surfaces were not measured.
