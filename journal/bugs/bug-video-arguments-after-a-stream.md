# `scan` never opened a second stream

**Found by** an independent test of cameras and videos.

**How it showed.** `swarmnet scan URL1 URL2` printed nothing while the second stream showed a person.

**Cause.** Videos are scanned one at a time, and a stream has no end.

**Fix.** The command refuses any argument after a stream. Concurrent streams would be a new feature, which `submit` has.

**Tests.** `TestArgumentAfterAStreamIsRefused`.
