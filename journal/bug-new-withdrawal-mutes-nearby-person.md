# A withdrawn false alarm muted a person 7 m from it

**Found by** the second devices tester, a model.

**How it showed.** After a late .SRT file, `submit --watch` listed a possible survivor but sent no report.

**Cause.** The [earlier fix](bug-new-withdrawal-mutes-other-person.md) muted a whole track, and a track joins sightings within their uncertainty, up to 25 m.

**Fix.** A sighting stays muted only within 3 m of one in a withdrawn frame, the distance at which exact positions match.

**Test.** `cli.TestWithdrawalMutesNobodyElseWithinThePositionUncertainty`.

**Cost.** A false alarm whose position moves by over 3 m between frames is reported again. A person within 3 m of it, and within 2 s of its frame, stays muted unless a frame shows both.

**Not fixed.** `cli.TestKnownIssueWithdrawalMutesAPersonBesideTheFalseAlarm` shows that. Positions cannot separate that person from the false alarm itself, and a rule on the confidence would be a guess.
Muting only the withdrawn frame would report nearly every withdrawn sighting again. Neither was built.
