# A named rescuer withheld incidents from a new post

**Found by** the third tester of the incident fixes, a model. A mayday went to the command posts and to one rescuer by name. After the loss of its sender and of the only post, the new post did not get it.

**Cause.** The rescuer's handheld took every message that named one of its persons for private. The envelope does not show the other recipients.

**Fix.** The sender marks such a message `for_posts`. The absence of `team_only` was not taken for proof, because private messages lack it too.

**Cost.** Messages of earlier releases, and those too large for the added fields, still count as private on the named rescuer's handheld.

**Tests.** `console.TestNamedRescuerPassesOnOnlyWhatAlsoWentToThePosts` failed before the change.
