# Encryption: per link, per datagram and per message

**Problem.** A drone can fall into other hands with its disk and its key, and every datagram between distant nodes
passes drones. Link encryption alone would let one captured relay read a job, or forge a receipt that releases a copy.

This entry was written during the review, from the code. Only the chosen design was built; the other options are
reasoned. The times are three runs on a busy host.

| Option | Cost | Verdict |
|---|---|---|
| Link encryption only | Nothing more | Any relay can read and forge |
| A Noise session between the two ends | A round trip over several hops before the first datagram, and state that a restart loses | A recipient of a stored message may be away for hours, so no handshake is possible |
| A signature on each datagram | 64 bytes; 82 to 107 µs to sign and verify 1,356 bytes | 70 to 80 times the time of the next row, and no confidentiality |
| AES-GCM under a key derived from the two static keys (chosen) | 32 bytes with the address; 1.0 to 1.3 µs to seal and open 1,356 bytes; 52 to 63 µs once per pair | No round trip and no session. No forward secrecy |

The key lasts for the whole mission, so the nonce must be unique across restarts without a counter on disk. The router
uses the origin's random incarnation and a sequence number. A datagram to a neighbor is not sealed a second time, because
the link's session already has the same two ends; that is the path of most image chunks.

**Messages have a layer of their own,** because a custodian is the destination of the datagram but must not read the
message. With several recipients the content is encrypted once, and each recipient's slot holds the content key, bound
to a digest of the ciphertext so that one recipient cannot forge content for another. A slot for each of 2,500 handhelds
would not fit a flood, so an all-hands message uses a key that all handhelds share, and is the one case with a signature.

**The price.** Floods are authenticated hop by hop only. A relay can repeat a sealed datagram, which the protocols must
tolerate anyway. A stolen handheld's key opens recorded traffic to and from it, and the group key survives its revocation.
Job inputs are readable on the two drones that keep them, since either may have to run the job.
