# Bug 215: a retry makes a second job, or gives up

**Found by** the clients tester, a model, by restarting a handheld and dropping connections during `submit`.

| Cause | Fix | Test |
|---|---|---|
| `submit` retried with an empty key, so the client drew a new one for a job that had started | One key for each file | `cli.TestRetryOfARequestThatStartedItsJobCreatesNoOther` |
| A stopping handheld answers 503 `unavailable`, which the client returned at once. SIGKILL was thus safer than SIGTERM | It is retried like a connection failure | `client.TestCutResponseAndStoppingHandheldAreRetriedWithTheSameKey` |
| The 5 s for retries counted from a call's first failure, however long ago | A long poll that stayed connected for a second starts them again | `client.TestEachDisconnectionOfALongPollGetsTheWholeRetryTimeout` |
| A repeated `send --mayday` had the present position in its body, so its key conflicted | After a conflict it repeats the request with the position of the earlier mayday | `cli.TestMaydayReadsStandardInputAndCanBeRepeatedAfterAMove` |

Resetting the time after any connected attempt, as I first planned, would retry for ever against a server that hangs or cuts every upload. Only long polls count.

**Cost.** A call to a handheld that stays `unavailable` fails after 5 s instead of at once.
