# A primary stayed dormant after a restart

**Found by** `swarmnet simulate --wifi --upgrade --seed 481138` at ada28941. A stored picture kept its three copies, and never reached the command post. Versions played no part, and a message or a job could have waited in the same way.

**Cause.** A drone had become the primary of an item that it first stored as the distant holder. Its record keeps the old assignment, so after a restart the copy was dormant again. Only a scan of the unsettled copies
activated one. The two other holders told it its role and confirmed it between two scans, so the copy settled while dormant. The partner saw a live primary, and left the delivery to it.

**Fix.** A dormant copy does not settle while its drone is the primary or the partner. A run of `wifi-small.yaml` without faults has the same counters as before.

**Test.** `custody.TestDormantCopyThatSettlesAsThePrimaryBetweenTwoScansIsActivated`.
