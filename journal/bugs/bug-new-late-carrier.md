# A late carrier caused a duplicate without a flag

**Found by** the field trial `stale_carrier` of `test/independent`, which fails without the fix.

**How it showed.** A sender gave a mayday to a carrier, then met a drone and delivered it itself. The recipient and the drones lost their disks. The carrier returned,
and the recipient listed the mayday again with neither the flag nor the mark `maybe_repeat`.

**Cause.** The drone took the parcel as a submission of its sender. Its offer then said that no other holder can have delivered the message, unless the sender was known to be absent.

**Fix.** A drone that has a message only from a carrier always offers it as stale. Its partner does not know that, and so gives no such evidence if it delivers alone.
