# TAK never learned that the post had dismissed a finding without a position

**Found by** an independent test of the clients and connectors.

**How it showed.** The device kept "Possible survivors: 1, probability 99%", and got nothing after a closure with `not_person`.

**Cause.** The gateway drops that response because the map shows it, but such a finding has no marker.

**Fix.** The gateway sends the dismissal of each finding that it has sent as chat, also after a reconnection. Forwarding the response was rejected: the review grid dismisses hundreds of findings that no device has had.

**Tests.** `TestDeviceGetsTheDismissalOfAFindingThatWasSentAsChat`.

**A reopened finding.** A test of this fix had a second detector find a person in the dismissed image. That chat had the ID of the first one, which TAK shows once, so the device's last news was "not a person".
The ID now counts the dismissals. The test is `TestReopenedFindingHasAnotherChatIDThanBeforeItsDismissal`.
