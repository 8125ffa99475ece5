# Bug 217: a paired phone cannot be answered, even after its mayday

**Found by** the record tester, the clients tester and the operator's tools tester, all models.

**Cause.** A sender refused `PHONE@HANDHELD` if its list of that handheld's phones lacked the callsign. The list arrives with position reports, so it is late after a pairing, and it stays outdated for ever after a move to another team.

**Fix.** Only the sender's own list can refuse an address. The other handheld answers if the phone is not paired ([bug 129](bug-129-phone-access.md)).

The operator's tools tester also showed that a newly enrolled handheld silently took over the name of a phone or a team. A phone's callsign with several meanings is now refused, and the error lists an address for each.

The first fix also refused a callsign that is a team's name, and a name shared with a phone that needs `PHONE@HANDHELD` anyway. That broke programs which follow the released manual: there the callsign means the handheld, and the team is `team:NAME`. Both refusals were taken back.

**Tests.** `service.TestOutdatedPhoneListRefusesNoQualifiedAddress`, `TestNameOfSeveralAddresseesIsRefused`, `TestPhoneThatNeedsAQualifiedAddressHidesNoHandheldOrTeam` and `TestInvisibleCharacterHidesNoAmbiguity`.

**Cost.** A mistyped phone gets a notice instead of an immediate 422. A program that used a callsign which is also that of an announced phone must use the handheld's ID.
