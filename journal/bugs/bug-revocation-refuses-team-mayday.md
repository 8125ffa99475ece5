# A mayday to a team was refused after a member's revocation

**Found by** an independent test of revocations: for up to 1 s, a mayday to `team,command-post` got a final 410, in 10 of 12 trials.

**Cause.** Addresses were resolved with a roster that followed the keyring once a second, and the outbox refused a whole message for one revoked recipient.
The test for the fix showed a lasting case: that mayday was also refused whenever its sender was the team's last member.

**Fix.** The roster is rebuilt in the turn after a bulletin. The outbox leaves out revoked recipients unless none remains, which closes the rest of the race. An empty own team refuses only a message without another recipient.

**Tests.** `message.TestMessageLeavesOutAMemberThatWasJustRevoked` and `api.TestMaydayToATeamIsAcceptedRightAfterAMemberIsRevoked`.
