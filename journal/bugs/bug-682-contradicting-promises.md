# 682: Promises were narrowed, and the documents contradicted each other

**Found by** an audit of 843f9177 and a reading of all documents, which listed 40 contradictions.

**Cause.** A failed run was answered with an exception on the page of its mechanism, while the guarantees, the README and the API's page kept the earlier sentence.

**Fix.** Each pair was read again against the present documents. The stronger statement was kept where the code can keep it. What then fails is a [known issue](../../docs/known-issues.md), and no exception.

| Settled for | Statements |
|---|---|
| The stronger promise | The repair within 5 s is a promise again, within the load that the swarm carries. An accepted job no longer ends as `unknown` after a plain restart. `peak` has one target, the lower 450 ms. An `early` flag from congestion, a loss in the last second, late jobs in a surge and refusals that outlast an overload are known issues |
| The exception, which now stands beside the promise | See below |
| The facts | Commits and seeds of the README's figures, two figures for `wifi-overload`, simulated against real maydays, missing faults, exit codes, the time limit of a video's upload |

## Exceptions that no fix removes

| Exception | Why |
|---|---|
| A refusal from a stalled disk can change its cause after a crash, and a job that got 429 can appear | P4 asks for an answer in 2 s, and the disk takes no write in that time. After the crash, nothing on the disk says which answer was given. The job still never gets a result |
| Keys and the inbox's uniqueness last only as long as the disk | They are on that disk alone, and drones delete what is delivered |
| Handhelds that may see different events can group them differently | The grouping would otherwise reveal the events that one may not see |
| A group message under the old key is readable by a revoked device | A sender across a partition cannot know of the revocation |
| External kinds are not checked | Their output need not be repeatable |
| A full inbox does not wait for a named reader | A name has no end, so one that is abandoned would block the handheld's maydays for good. The reader gets a `gap` |

## Exceptions that are trades

- Most ordinary messages skip `stored` on loaded Wi-Fi. P3 now says so.
- A burst of maydays postpones third copies, and limits each sender's rate to all hands. The unicast to the posts does not wait.

**Test.** None; these are documents.
