# An incident for two teams reached the post

**Found by** the tester of the incident fixes, a model. After its sender's revocation, a mayday, report or marker for two teams appeared at the post and its phones, and a deletion for two teams deleted the post's marker.

**Cause.** The sender set `team_only` only for exactly one team, and not if it was a post or had named a person of one. The recipients took everything else for a message to the posts.

**Fix.** The sender sets it whenever the addressed groups include no post. The recipients store which persons of a post sent it or were named, and a catch-up gives it only to those.
A body near the size limit keeps that field before the others. A rescuer treats one without room for it as private.

**Cost.** A body within 17 bytes of the limit is not passed on by team mates, even if it went to the posts. Messages that were sent before this change keep their audience.

**Tests.** `api.TestMarkerThatIsTooLargeForItsVersionKeepsTeamOnly` and three tests of `console/audience_test.go` failed before the change. The fourth checks that the default audience is still passed on.
