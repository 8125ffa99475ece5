# A handheld's unset clock locked its phones out

**Found by** the third operator's tools tester, a model, which shifted the clock of one process.

**How it showed.** After a start with a date 500 days in the past, a paired phone could not send its mayday: "certificate has expired". `/healthz` showed no fault.

**Cause.** The server's certificate was valid for 400 days before and after the handheld's date. It cannot have a fixed long period like the authority's, because Apple's systems refuse more than 825 days.

**Fix.** A certificate that would have expired before this release existed proves that the clock is wrong. It is then valid for the 800 days from January 2027.

| Rejected option | Reason |
|---|---|
| Take the date of the authority's file as a lower bound | A file from a clock that was once fast would lock the phones out after the clock is corrected |
| Take the date from received messages | A new handheld has none, and one that was stored for two years has old ones |

**Still open.** A plausible date that is over 400 days wrong, and an unset clock after March 2029. `pki.TestKnownIssueWrongDateLocksOutPhones` shows the first.
No single certificate fixes that: 825 days cannot cover both dates, and a TLS 1.3 client does not send its time, so the handheld sees the same hello whichever clock is right.
Trying another period after each failed handshake was not built. A phone that lacks the authority fails its handshakes too, and would move the period away from a right date.

**Test.** `pki.TestServerCertificateIsValidDespiteAClockThatWasNeverSet` fails without the fix. **Cost.** None.
