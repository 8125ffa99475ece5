# A new person's callsign took the address of a revoked handheld

**Found by** an independent test of the operator's tools.

**How it showed.** Bo's handheld h2 was replaced, and another person was enrolled as `H2`. A reply to Bo's earlier message got 202, and that person had the private text.

**Cause.** A replacement may keep a callsign that spells the revoked ID. The check allowed the ID of any revoked device to any enrollment, and an address is a callsign first.

**Fix.** Such a callsign is allowed only if a revoked device had it, which `enroll` already leaves to `replace`.

**Test.** `identity.TestNewPersonCannotTakeTheIDOfARevokedHandheldAsACallsign`. **Cost.** None. A mission that already has such a callsign keeps it.
