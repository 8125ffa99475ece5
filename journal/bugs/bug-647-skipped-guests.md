# Bug 647: an answer skipped the outsider who asked

**Found by** independent tests of access and of disk faults. The only member of a team could not answer the post's question to that team, and after a correction of the clock an answer read `delivered` without reaching its guest.

**Causes.** `AddressMessage` refused a team without other members before the guests were added, and so also a mayday to that team and the posts. `ListGuests` compared two times of day.

**Fix.** The sender's own team is refused only if the message has no recipient at all, guests included. Another team without members is still refused, because its sender expects somebody there.
A guest's age is monotonic within a run.

**Tests.** `api.TestOnlyMemberOfATeamReachesItsGuestsAndOtherAddressees` and `TestClockCorrectionKeepsAGuest`.

## Open

After a restart only the stored time of day remains, so a guest from before both a correction of over 12 hours and a restart is dropped.
