# TAK's repetition of a moved marker undid a later text

**Found by** an independent test of the `move` event, which had caused it.

**How it showed.** A rescuer dragged a marker that had a private text. A device with only the public text got the new position and repeated the marker. The post and the rescuer then showed the public text.

**Cause.** The gateway writes seven decimals, and the dragged position had twelve. `IsSameMarker` compared exactly, so the repetition counted as a change and took the highest clock.

**Fix.** `Move.HasSameGeometry`, which `IsSameMarker` now uses, allows 10⁻⁷ degrees. It also ignores what TAK does not return: a sector's label position, and an uncertainty that only one side has.
Ignoring every uncertainty left other readers with the old one, which failed 5 of 387 random histories (`TestChangedUncertaintyReachesEveryReader`).

**Cost.** An edit that changes only those counts as a repetition: it applies, but the shift log has no row for it.

**Test.** `TestRoundedRepetitionOfAMovedMarkerUndoesNoEdit`.

**Open.** By the code, the gateway adds `<archive/>` to each marker. If the original had none and the device returns it, that first repetition still counts as a change.
