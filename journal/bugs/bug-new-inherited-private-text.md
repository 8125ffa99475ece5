# A new team member never got a private text

**Found by** the third tester of the incident fixes, a model. A rescuer joined an assigned team while the assigning post was down, and still lacked the text after that post's revocation.

**Cause.** Since an earlier fix, another post's copy has no private text. That post nevertheless counted the member as briefed when it became responsible.

**Fix.** A post forgets whom it has briefed whenever the candidates for the responsibility change.

**Cost.** A team whose members have changed may get one redundant update after a change of the posts.

**Tests.** `console.TestNewTeamMemberGetsThePrivateTextOnceTheAssigningPostIsRevoked` failed before the change.
