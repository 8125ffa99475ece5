# A damaged token stops a node for good

**Found by** the second clients and connectors tester, a model. With zeros in `api.token`, which only its camera's API uses, a drone exited at every start.

**Cause.** A generated credential that could not be parsed was a fatal error. The HTTPS and TAK authorities of a handheld had the same mistake.

**Fix.** A start renames a damaged one to `NAME.damaged`, creates a new one, and raises the fault `credentials`. A printable token that is too short is still refused, because an operator typed it.

**Test.** `field.TestCredentialsAreReplacedOnlyInAnotherMissionOrAfterDamage`. **Cost.** Clients need the new credential, which they did before too.
