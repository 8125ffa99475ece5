# A part of the key table made maydays unreadable

**Found by** an independent test of key changes, on real processes with a roster of 2,500 handhelds and a contact that ended during the 48 KB of the table.

| How it showed | Cause | Fix |
|---|---|---|
| A `stored` mayday never reached the inbox of the connected post, or of the handhelds beside its sender | A handheld sealed with a new key as soon as it had its own entry, although it could not bring the others theirs | It seals with the latest epoch whose whole table it has held, and stores that number |
| After a restart, a handheld could not open its neighbor's mayday | The first bulletin of a new epoch deleted the only entry that it had | Earlier tables stay on the disk until it has its new entry, and are applied in the order of their epochs |
| After a post's replacement, a mayday to `command-post` got 422 | The revocation was sent among the tables, and the enrollment after them | A revocation is sent behind the enrollment of its replacement |

**Options.** The finder proposed a count of tables in each bulletin, but bulletins are frozen. A table is instead whole if it has an entry for every handheld that is not revoked.
Passing the earlier tables on was rejected: a neighbor with a later epoch ignores them, so the comparison would never end. The order of the reconciled items is frozen too, so the enrollment is added to the sender's queue and may arrive twice.

**Cost.** Until its table is whole, a handheld's messages to all hands can be opened by the handheld that was just revoked, as they could before its own entry arrived.
That lasts until `swarmnet publish` if a diverged mission directory has left a member without an entry; that member then shows the fault `group_key`. A mayday's arrival wins over that.

**Tests.** `bulletin.TestMessageToAllHandsIsReadableWithAPartOfTheNewKeyTable` and `TestRevocationNeverArrivesWithoutTheEnrollmentOfItsReplacement`.

**Open leads,** which were only read: a carrier opens a parcel once, so a post that gets one just before the new key may never list it.

## A mayday that outruns its key

An independent test of the core showed that a post which lacked both epochs never got a `stored` mayday: the first bulletin of epoch 2 drops the table of epoch 1, with whose key the handheld still seals.
The same happened after one revocation, if the sender left a partition once its mayday was `stored`, before the table had crossed. With 16,700 handhelds, the broadcasts reached a post with a high ID only after 10 to 17 s, as a test of the operator's tools showed. My first fixes covered only the case at hand.

| Option | Result |
|---|---|
| Seal with epoch 0 meanwhile | Every handheld that was ever revoked could read all messages to all hands for seconds after each revocation |
| Keep and pass on the earlier table | Each node is in that state during an ordinary revocation, and a table has 48 KB. An earlier release ignores it, so a comparison would never end |
| **Repeat the mayday to the posts** | Kept. The repeat is a direct message, which each pair's key seals, and incidents already merge it with its original. It is sent in the first minute of a key, and unless a linked drone has confirmed the table. So it costs one message for each mayday without coverage, or soon after a bulletin or a start, in a mission with a revocation |

`bulletin.TestMaydayReachesAPostThatLacksItsGroupKey` fails without it.

A check of this fix showed that the mayday could read `stored` before its repeat was, and a sender that left then never reached the post: 2 of 17 runs on real processes.
It now reads `queued` until both are stored, which `bulletin.TestMaydayIsStoredOnlyWithItsRepeatForThePosts` checks. That costs the time between the two acknowledgements.

**Open.** Other rescuers of that partition, and the posts for a text to all hands, get it only with a whole table. So does a post if the sender changes partitions between sending the mayday and storing it.
