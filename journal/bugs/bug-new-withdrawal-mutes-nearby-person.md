# A withdrawn false alarm muted a person 7 m from it

**Found by** the second devices tester, a model.

**How it showed.** After a late .SRT file, `submit --watch` listed a possible survivor but sent no report.

**Cause.** The [earlier fix](bug-new-withdrawal-mutes-other-person.md) muted a whole track, and a track joins sightings within their uncertainty, up to 25 m.

**First fix.** A sighting stayed muted only within 3 m of one in a withdrawn frame, the distance at which exact positions match. That still muted a person 2.5 m from the false alarm, unless a frame showed both.

**Fix.** The distance is now 0.5 m, the width of a person, so a muted sighting lies on the spot that the operator has judged. Without a ground position, only the withdrawn frame itself stays muted.
A rule on the confidence would be a guess, and muting only the withdrawn frames would report nearly every withdrawn sighting again.

**Test.** `cli.TestWithdrawalMutesNobodyElseWithinThePositionUncertainty` and `TestWithdrawalMutesNobodyBesideTheFalseAlarm`.

**Cost.** A false alarm whose position moves by over 0.5 m between frames is reported again, which noisy telemetry makes likely. No position can separate a person who appears on the very spot of the false alarm within 2 s.
