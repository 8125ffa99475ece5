# Bug 123: one timestamp broke the listings and destroyed a finding

**Found by** the incidents and clients testers, both models. After a report with the zone offset `+24:00`, every listing that included it returned 500. After a restart,
the finding that it had joined was gone.

**Cause.** Go decodes that offset but refuses to encode it. The log ignored the error and overwrote the record with an empty value.

**Fix.** The appliers convert such a time to UTC, or drop it if its year is out of range. A record that cannot be encoded is never written. This has no known cost.

**Test.** `console.TestTimeThatJSONCannotEncodeBreaksNoRecord`, which failed on f086509.
