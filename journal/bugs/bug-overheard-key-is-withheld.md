# A handheld withheld a new group key from its drone for up to 30 s

**Found by** an independent test of the core, on real processes. It was a regression of the [key broadcast](../key-broadcast.md).

**How it showed.** A handheld had links to drones of two partitions, and a device was revoked in one. Its mayday to all hands reached the inbox of the post in the other after 2 to 23 s, against 0.0 s at 843f9177.

**Cause.** A handheld took a broadcast of any drone as proof that its own drones had the table, and postponed its comparisons with them. It sealed with the new key at once.

**Fix.** The first use of a new key ends the postponements. Relying only on the drone that broadcast was rejected: a broadcast names no sender, and comparisons of all handhelds at once are what collapsed the mesh.

**Test.** `bulletin.TestHandheldThatUsesANewKeyBringsItToADroneThatHasMissedIt`. **Cost.** One earlier comparison for each handheld that writes to all hands within 30 s of a revocation.
