# A new post merged a reopened incident with a later one

**Found by** the final tester, a model. A post that was enrolled while an urgent text or a mayday was closed merged it, once reopened, with the sender's later one. One closure then ended both.

**Cause.** A reopened incident [reaches the new post as a snapshot](bug-new-post-misses-later-actions.md). The post took an equal later text for its resent copy, and a later mayday for its continuation.

**Fix.** A text that was ever closed is not paired with an equal one. At a post, an imported mayday that was ever closed joins only an incident that shares a message with its record.

**Cost.** A text that is closed, reopened and then resent is two incidents at the new post.

**Tests.** `console.TestNewPostKeepsAReopenedTextSeparateFromAnEqualOne` and `console.TestNewPostKeepsAReopenedMaydaySeparateFromALaterOne` failed before the change.
