# Bug 647: an answer skipped the outsider who asked

**Found by** independent tests of access and of disk faults. The only member of a team could not answer the post's question to that team, and after a correction of the clock an answer read `delivered` without reaching its guest.

**Causes.** `AddressMessage` refused a team without other members before the guests were added, and so also a mayday to that team and the posts. `ListGuests` compared two times of day.

**Fix.** The sender's own team is refused only if the message has no recipient at all, guests included. Another team without members is still refused, because its sender expects somebody there.
A guest's age is monotonic within a run.

**Tests.** `api.TestOnlyMemberOfATeamReachesItsGuestsAndOtherAddressees` and `TestClockCorrectionKeepsAGuest`.

## A correction and a restart

After a restart only the stored time of day remained, so a correction of over 12 hours still dropped the guest. Now a start converts each unexpired time to the monotonic clock, and a check each second rewrites the stored times after a correction.
`api.TestGuestOutlastsAClockCorrectionAndARestartInEitherOrder` replaces the known-issue test. It waits for that write before the second restart.

A correction while the handheld is off, or in the last second of its run, leaves the same disk and the same clock as being off for that long, so no rule tells them apart.
Counting only the time in operation would send a team's texts to outsiders of days ago. The guest expires instead, and the page lists the guests before a message is sent.
