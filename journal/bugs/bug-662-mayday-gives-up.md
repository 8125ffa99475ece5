# `send --mayday` gave up in a short outage

**Found by** an independent test of the [bounded waits of clients](bug-662-silent-connections.md).

**How it showed.** The packets between the command and its handheld were dropped for 10 s. The command exited with 5 after 4 s, and the mayday was never sent. The sixth release sent it after 11 s.

**Cause.** The new dial timeout ended the first request, which the search for the handheld does not repeat.

**Fix.** For a mayday or its cancellation, the command warns and repeats each request for 2 minutes after a network timeout, with one idempotency key. A refused connection still exits at once, so a wrong address shows.

**Test.** `cli.TestMaydayIsSentAfterAnOutageThatOutlastsTheDialTimeout`. On real processes, the post now has the mayday when the outage ends.

**Open.** A program that uses the Go client must raise `RetryTimeout` or call `RetryUntilAvailable` for the same effect.
