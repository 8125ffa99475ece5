# Bug 308: five small faults of the API

**Found by** the clients tester and the record tester, both models.

| Fault | Cause and fix | Test |
|---|---|---|
| 40 concurrent pairings passed the limit of 32, and the handheld's position was no longer published | Each was checked before any was written. They now run in turn | `api.TestConcurrentPairingsKeepTheLimitAndDistinctNames` |
| A chunked photo got 413 | The limit was chosen by `Content-Length`. It now follows the bytes that arrive | `api.TestChunkedMessageHasTheSameLimits` |
| A PNG photo arrived on its side | Only a JPEG's orientation was read | `photo.TestOrientationOfOtherFormatsIsApplied` |
| `more` was true on a full last page | It meant "full". It now means that another entry was found | `api.TestMoreIsFalseOnAFullLastPage` |
| The console's 503 had no `Retry-After` | Each handler set it. The function that writes problems now does | `httpserver.TestEveryTemporaryProblemHasRetryAfter` |

**Cost.** A page reads one more entry.
