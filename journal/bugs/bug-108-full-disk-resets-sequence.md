# Bug 108: a full disk reset the message sequence, and refused a mayday of under 4 KiB

**Found by** the storage tester, a model.

## The sequence started again at 1

After 64 refused messages and a restart, old idempotency keys returned other messages, and a post's incident log ignored its own assignments.
A refused message takes a sequence number and writes nothing. `deleteOldest` kept "the newest 64" by that number, so it deleted every record, and
the next start had none to continue from. `sent_retention_messages` had the same fault.

Both rules now count from the newest synced record, which therefore always stays. A separate counter record would also work, but it adds a write
to every message. `findByKey` now compares the message's key as well, so a store that was already reset refuses an old key.
`TestRefusedMessagesDoNotResetTheSequence` and `TestKeyOfAReusedSequenceNumberReturnsNoOtherMessage` show both.

## The reserve counted the keys

The receiver compared the plaintext with 4 KiB, and the store compared the whole write, with keys, stream cursor and totals, with the same number.
The payload may now have 512 bytes of headers beyond 4 KiB, and the write 768 bytes more. `TestFullDisksTakeAMaydayOf4KiB` fills the disks of the sender and the recipient.

**Cost.** The urgent reserve of a full disk holds about 97 of the largest urgent writes instead of 128. Speed is not measured.
