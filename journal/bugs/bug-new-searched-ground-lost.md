# A new post lacked the searched ground

**Found by** reading the README, which listed it as a limit.

**Cause.** A catch-up carried only incidents. A handheld also dropped its footprints while the roster had no post.

**Fix.** An answer ends with the footprints of the handheld's outbox, or with all of another post's. They keep their message IDs, so the post counts each once in any order. Without a post, a handheld addresses them to itself.

**Cost.** Each catch-up transfers every footprint, compressed, once from its sender and once from each other post. That was not timed. If all posts and a handheld are lost, no device has that handheld's footprints.
An idle camera without open findings is asked only when it next sends something.

**Tests.** In `console`, `TestNewPostGetsEachFootprintOnce` and `TestFootprintThatFollowsItsCatchUpCountsOnce` failed before the change.
