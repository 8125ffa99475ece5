# A read error removed the evicted findings

**Found by** the tester of leads, a model. One listing during a second of read errors left a post without its evicted findings until a restart, with no fault.

**Cause.** The post derived the unreadable pages from the records. A failed scan yields its error without a key, and the code examined only the errors of keys that it knew. It then overwrote the intact pages with empty ones.

**Fix.** That error fails the query, and no page is written. An unreadable page is still derived again if the records can be read.

The other readers of the log were read for the same mistake. One gave up silently: the answer to a catch-up omitted the searched ground after a single read error. It now tries for 31 s.

**Cost.** Those retries delay the answers to later requests. After a longer error the new post shows that ground as unsearched until its catch-up is repeated.

**Tests.** In `console`, `TestReadErrorFailsAQueryAndKeepsTheEvictedFindings` and `TestTransientReadErrorOmitsNoFootprintFromACatchUp` failed before the change.
The fixture had given a failed scan a key, unlike the store.
