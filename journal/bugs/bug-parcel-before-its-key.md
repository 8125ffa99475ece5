# A carried mayday that preceded its group key was never shown

**Found by** an independent test of the core, as a lead from reading. It was reproduced in the protocol's test, and not on real processes.

**How it showed.** After a revocation, a handheld without a drone gets another's mayday to all hands as a parcel, and only later the new group key. It confirms and carries the parcel, but does not show it until a drone offers it again.

**Cause.** `OpenParcel` took every error for "not a recipient", so the carrier did not repeat it. No other carrier did either, because the parcel was confirmed.

**Fix.** A parcel to all hands stays pending for as long as it is addressed to this handheld and the inbox lacks it. That costs one signature check every 2 s for each such parcel.

**Test.** `message.TestParcelThatPrecedesItsGroupKeyIsOpenedOnceTheKeyArrives`.
