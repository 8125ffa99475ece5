# 675: A refused upload kept sending

Found in the measurements of [access links in ruins](../ruins.md): at 50 jobs a second, the radios gave up 7,100 uploaded packets a second, and the links sent all of them again.

**Cause.** Closing a stream only stopped further chunks. The link kept up to 128 KB in its queue and 160 KB in flight, which is a whole standard input, and repeated each packet until it arrived. So a link that was too weak for one job
stayed busy with it after the refusal, ahead of the next job. A second copy did the same between drones, where it also held back the drone's grants.

**Invariant.** Once a stream is closed, the node hands its radio none of that stream's chunks again.

**Fix.** `transfer.Manager.Tick` is the one place that removes closed streams, and it now calls `mesh.Network.CancelDatagrams`. That covers uploads, second copies, repairs, attachments and disputes, on either transport.
A lost segment is still repeated without its frames, because the receiver awaits its number. Links already did that for rerouted datagrams, so no format has changed.

| Option | Why not |
|---|---|
| A tag on each datagram | Every `Send` through three layers would need it. The chunks already begin with their stream's ID |
| Flushing the driver's queue | nl80211 has no such operation |
| Advancing the receiver's floor instead of empty segments | It would also skip the other classes' segments of that span |

**Cost.** One pass over a link's window and queue for each stream that ends before its receiver has confirmed it.

**Wrong guess.** My first test dropped only full packets, and the job succeeded: the link had [split them into pieces](../large-packet-loss.md).

**Tests.** `TestRefusedJobSendsNoFurtherChunks` saw 276 packets of the upload and 46 of the copy after the refusal, and now none. `TestCancelledDatagramsAreNeitherSentNorRepeated` covers both transports.

## Open

- Packets in the driver still use their eight attempts.
- A chunk for a node that is no neighbor is sealed in an envelope, and is not cancelled. That affects a handheld whose uploads another handheld relays.
