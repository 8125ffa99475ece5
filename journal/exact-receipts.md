# Exact receipts, flags, and cursors without a clock

## The problem

A receipt for message n stood for every earlier message of its stream, at the recipient, in each drone's marks and at the sender. That is right only while the sender's chain of predecessors is whole.
Once a disk fault broke the chain, a successor's receipt deleted a message that nobody had delivered. So nothing could ever be skipped, and four mechanisms tried to restore the chain: a search for copies,
stored predecessors, a poll of every drone before giving up, and a poll for marks. Six known issues remained: two lost or blocked messages for good, one left them on the drones, and in three a wall clock decided.
[An earlier entry](bugs/bug-new-displaced-message.md) had already shown that no rule keeps both the order and the delivery.

## How a receipt names its messages

A handheld numbers all its messages in one sequence, so a recipient cannot tell a missing message from one to somebody else.

| Option | Verdict |
|---|---|
| List single IDs | Not built. The inbox would need every ID for the mission, and a mark could no longer cover a backlog in one entry. A lost receipt would not be covered by the next |
| Keep cumulative receipts, and let a sender with a damaged log mark its messages as doubtful | Not built. It is safe only if the damage is detected |
| **Each message states the previous sequence number of its stream** | Chosen. It is known exactly, from memory, because no stream outlasts a run. A healthy stream is still one range, so receipts and marks keep their size, and a message grows by about 16 bytes with its run |

A message to many recipients has one start for each. It carries the common one and at most 32 exceptions; a start that is too high only leaves a hole. Messages to all hands got a stream of their own, so that they need no exception.
The messages of formats 1 to 4 get the span of their own number alone, and the old cursors and marks become the range from 0.

## What happens to a blocked message

| Option | Verdict |
|---|---|
| After 30 s take it as `early` for good, and its predecessor as `late` | Rejected on paper. A partition of 30 s, with no disk fault, would take both out of `deliveries`, and a program that reads only that list would lose them. The model fails with it (`EARLY_MOVES_LIST`) |
| Show a preview and send no receipt | Rejected on paper. If the predecessor is lost, the copies and their announcements stay for ever |
| **Take it as `early`, and add it to the list from the recipient's own disk when the predecessor comes** | Chosen. It costs a table of waiting entries, and a second entry with one ID |

A drone that has the receipt of an early message omits it as a predecessor, which would list the next message too soon. So the recipient also looks at the predecessor in the envelope.

Deleting the poll for marks first made an old bug script fail: the message was shown, but stayed beside the list, because only a lost disk had had its predecessor. An early message that is older than a disk known to be new now joins the list at once.

The sender's poll of all drones went too. It abandons a message without content once the recipient has asked for it for 30 s, which is harmless now that it deletes nothing.

## Telling a repeat, and an overtaken message

Neither end can see that its disk is new: an empty disk looks like a first start. Flagging every old message on an empty disk would take a new handheld's whole backlog out of the list. So a flag needs evidence.
The query for marks stayed, but holders' monotonic ages trigger it in place of `sent_at`, and what it finds is flagged instead of dropped. Drones also witness each handheld's run.

I measured the flags against the histories of 300 random trials (seeds 1000 to 1299, about 75,000 deliveries), whose handhelds lose disks within milliseconds of other faults:

| Rules | Repeats with a flag | Repeats without | New messages flagged `maybe_repeat` | Overtaken messages without a flag |
|---|---|---|---|---|
| Run counters, and any holder that was ever out of touch | 415 | 347 | 2,801 | 150 |
| Lineages, each holder's latest offer, the mark of a restore, and no flag behind a provably young message | 577 | 210 | 1,257 | 30 |

The second row's changes were not measured one by one. With the all-hands log, holder sets and more splits in the trials, seeds 3000 to 3299 gave 403, 239, 2,350 and 140. The log offers every entry as stale.
The earlier release flagged nothing, and I did not count its repeats.

Wrong guesses:

- I expected counters, raised by peers, to order a sender's disks. A test with eight runs listed the newest disk's message second, unflagged, because it was sealed before the raise. In a large swarm a new disk seldom meets a witness at all. A random *lineage* for each disk needs none.
- I counted a damaged log as evidence of a lost inbox. That flagged a handheld's undelivered messages to itself, and was removed.
- Without the search for copies, a sender with lost records overtook its own drones even when they were in reach. The recipient now waits while a drone offers an earlier message of the stream.
- One more write at the start moved a test of ferries without GPS from 1.9 to 2.4 copies a message, against a bound of 2. The earlier release needs 1.8 to 2.8 on seeds 2 to 8, so the bound was luck; it is now the documented 3.

## Cursors

Cursors began at the wall clock, and other handhelds' clocks corrected a slow one. They now hold a counter, 20 random bits and a sequence number, and must stay integers for existing programs. Two forks of a backup collide once in a million.
Starting every unnamed reader from the oldest entry after a gap would never skip, but would repeat a whole inbox after each restore. The counter in the cursor bounds which acknowledgements can be trusted instead. Named readers are exact.

## Two devices with one key

A flag in the receipt would have had to pass through marks, reports and statuses, and each device would still lack half of the messages. Withholding receipts during the fault takes four lines, and the device that stays on gets everything.

## Cost

`swarmnet simulate scenarios/peak.yaml --duration 15s` on seeds 71, 72 and 73. The three builds of a seed ran at the same time on a busy machine, because runs in turn varied by 10%. The processor time includes the simulator's.

| Build | Message p99, ms | Processor time, s | Bytes written, GB |
|---|---|---|---|
| The commit before this change | 119, 116, 123 | 157, 134, 147 | 4.29, 4.28, 4.36 |
| Its first commit | 118, 118, 122 | 162, 137, 153 | 4.34, 4.33, 4.42 |
| Its last, with holder sets and the all-hands log | 120, 118, 121 | 164, 143, 157 | 4.33, 4.36, 4.43 |

Exact receipts thus cost 2 to 4% of processor time. I did not profile it; each inbox write has one record more. In runs of 20 s in turn, f8f3d34d had a p99 of 118, 118 and 123 ms against 118, 116 and 122.
It took 205, 215 and 213 s against 166, 204 and 195, but its simulator is slower too.

These runs also found a bug. After the first commit, about 45 of 75,000 messages skipped `stored`, against at most 2. A message that waits for an earlier one's lost acknowledgement had been released by its own cumulative receipt. Its exact receipt now does that.

## Size

| `protocol/message`, without tests | Before | After the first commit of this change |
|---|---|---|
| Lines | 7,998 | 8,251 |
| Packet types | 18 | 17 |
| Lines that declare a duration | 49 | 44 |

The package did not shrink. The four deleted files had 559 lines, but the flags, the early entries and the witnesses are new.

## Checks

`model/receipts.pml` holds in 2.6 million states, and fails without each of nine safeguards. A third of the random trials end with long faults of one stream; 900 trials gave 301 `early`, 2,806 `late` and 5,998 `maybe_repeat` entries, and no violation.
None of them reached the abandonment of a message, which only unit tests cover.
On real processes, four drones behind `nft` partitions gave each of the three flags in `swarmnet inbox`. One old bug script looks for an overtaken mayday only in `deliveries`, and passes once it also reads `repeats`.
