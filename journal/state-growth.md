# Growth of memory and disk under steady load

**Problem.** Memory and disk should be flat over ten minutes of `peak.yaml`, with a drone within 100 MB. One run had a mean
drone at 58, 70 and 77 MB after 1, 5 and 10 minutes, the largest at 125 MB, and 3.9, 10.5 and 13.2 GB in all data directories.
That run had the garbage collector at 200%. Nobody had separated the causes.

The runs below are `bench scenarios/variants/third.yaml --duration 10m --seed 21` (50 drones, 833 handhelds in 21 processes),
one before and one after, on a 32-core virtual machine that other work was loading. A temporary hook wrote a heap profile of
every process every 30 s. The full fleet has three times as many nodes and more streams per drone.

## Causes

Live heap of a drone, mean of 50, in MB. Resident memory grows by about 2.2 times as much, and includes 21 MB of program text.

| Part | Before, 1 min | Before, 9.5 min | After, 9.5 min | Would stop growing at |
|---|---|---|---|---|
| Marks: table | 0.26 | 1.43 | 0.40 | 65,536 marks |
| Store index, nearly all of it for marks | 0.27 | 1.46 | 0.20 | The same |
| Pairwise ciphers | 0.78 | 1.61 | 0.85 | Every node of the mission |
| Whole heap | 7.9 | 13.1 | 9.5 | |

- **Marks** took about 280 bytes each: a linked map entry, a store index entry and a key. A full table was 18 MB of heap.
- **Ciphers** took 1.8 KB per peer, and every drone sooner or later talks to every handheld.
- **Tombstones** were a wrong suspect: 1,200 per drone, 0.3 MB on disk and about as much in memory, flat after 5 minutes.
- **A drone's disk** held under 1 MB of live data in 46 MB of files. I had suspected segments pinned by a few records. The cause was
  the garbage allowance of one segment per 512 records, up to 16 ([store.md](store.md)), which the marks used up.
- **A handheld process's disk** held 36 MB of live data per 50 handhelds: sent history 18.5, inboxes 15.6, ledgers 1.2 and stream
  cursors 0.3. The rest was garbage, largely the padding of each commit to 4 KiB, allowed up to the live data plus 32 MiB.

## Marks

A set-associative table has since replaced this design ([message-core.md](message-core.md)). It is twice as large, and takes about 4.4 MB when full.

| Option | Verdict |
|---|---|
| Keep fewer marks, or expire them | Rejected: it weakens the documented recovery of a recipient that lost its disk |
| Delete a mark once the sender confirms that no successor names it | Rejected: one more datagram per message, and marks also stop revived copies |
| A Go map from stream to slot | By estimate 4 MB for the map alone |
| One slice of 32-byte marks, two sorted 16-bit indexes, 64 marks per store record | Chosen: under 48 bytes per mark, and 1,024 records for a full table |

A new mark in a full table costs 2.6 µs (`BenchmarkRaiseInFullMarkTable`), and the table takes 1.4% of a drone's CPU. Each
change rewrites a 1.2 KB page. A damaged page loses 64 marks instead of one, so it is now rewritten from memory. Recency survives
a restart, which it did not before. Records of one mark each are converted at start.

## Ciphers

The X25519 secret is what is expensive to compute, and it has 32 bytes. The keyring keeps 8,192 secrets but only 512 ciphers.
That gains 0.65 MB of heap here, and by calculation 3.5 MB in the full fleet. Deriving keys takes 0.6% of a drone's CPU.

## Compaction

Synthetic loads on a virtual disk, with marks already in pages. Each cell is MB of files / KB written per second, without padding.

| Slack, at most | Background compaction from | 50 handhelds, 59 MB live | One handheld, 19 MB live | Drone, 2.4 MB live | Drone with a 62 MB backlog |
|---|---|---|---|---|---|
| 16 segments (before) | Never | 159 / 171 | 78 / 6 | 23 / 1,920 | 157 / 3,778 |
| 4 | Never | 136 / 191 | 55 / 11 | 19 / 1,998 | 155 / 3,778 |
| 4 | Garbage of half the live data | 103 / 342 | 44 / 14 | 19 / 2,082 | 166 / 3,559 |
| **4 (chosen)** | **A quarter** | **88 / 502** | **38 / 18** | **19 / 2,095** | **168 / 3,559** |
| 4 | An eighth | 82 / 696 | 36 / 21 | 19 / 2,100 | 168 / 3,559 |
| 2 | A quarter | 84 / 622 | 36 / 25 | 15 / 2,343 | 164 / 3,552 |

Background compaction moves 32 KiB per commit, so it neither makes a commit slow nor multiplies a drone's image writes. The
old rule, 512 KiB per commit once garbage exceeds the live data, remains as the bound. The price is about three times the
bytes written on a handheld, and 7% more disk on a drone with a large backlog, where the background rate cannot keep up.
Separate segments for long-lived records would avoid that price, but need a new format and deletions that outlive their segment.

## All three together

| | 1 min | 5 min | 9.5 min | Largest |
|---|---|---|---|---|
| Drone RSS, MB, before | 48.2 | 55.3 | 59.0 | 73.9 |
| After | 47.0 | 50.7 | 52.7 | 61.5 |
| Drone disk, MB, before | 23.2 | 43.8 | 46.5 | 50.3 |
| After | 12.6 | 17.0 | 18.0 | 18.9 |
| All handhelds' disks, MB, before | 464 | 1,586 | 2,273 | |
| After | 405 | 789 | 1,193 | |

Job p99 was 622 ms in both runs, and message p99 111 and 112 ms. CPU per drone was 0.104 and 0.107 cores, and for all handhelds
2.74 and 2.90; the runs were not alternated, but the profile shows new work of about that size.

**Handhelds are not flat, and cannot be within ten minutes.** The sent history levels off at 1,000 messages, after 8 minutes. An
inbox grows by 33 KB a minute toward its retention of 100,000 messages, 14 hours away, and each entry takes about 200 bytes of index
in memory. A drone's marks also keep growing, up to 2.5 MB.

## State that one absent handheld keeps open

A review found three more tables whose bounds failed when one handheld is switched off.

| Problem | Change |
|---|---|
| An all-hands message counted all 2,499 recipients until the last had it, so a sender's 420th was refused. It also kept about 110 KB on the sender and 30 KB on each drone, by calculation | Only undelivered recipients count and have state: under 20 KB for all three nodes. A drone limits its undelivered pairs |
| Team messages could fill the whole outbox and block direct ones | They may fill half. Charging them to each recipient's quarter would let one absent member close a team's channel twice as soon |
| The store's queue had no bound while a sync hung | New data is refused above 64 MiB |

My first table of undelivered recipients deleted from a sorted slice, which made one full receipt bitmap quadratic: 47 ms for
20,000 recipients. It now deletes lazily.

## Lost marks

In seed 68876 of the fault trials, the two drones with a mark were wiped one after the other while they held the successors. The
copies were repaired and the mark was not. A drone now sends a new partner the marks that a copy depends on. A mark is a true
statement about a receipt, so this cannot lose or reorder anything. The seed is no evidence, because any change gives it another
schedule; `TestMarkMovesWithTheCopyThatDependsOnIt` failed before.

**That fix was too narrow.** At 6fb64af, 99,999 seeds passed again, and seed 66976 failed. Both handhelds and both drones with the mark had lost
their disks. One of those drones had held a later message of the stream, but it sent a mark only if the mark covered that copy's own predecessor.

| Option | Verdict |
|---|---|
| A drone with a blocked copy floods a query for the mark | Its cost grows with the swarm |
| The sender tells the drones its mark | Does not help once the sender's disk is lost, which is the failing case |
| Both drones send their mark of the stream at every confirmation of a copy that has a predecessor | Chosen (38f553b). `TestMarkMovesWithALaterCopyOfItsStream` failed before |

All 100,000 seeds then passed. A mark on drones that hold no copy of the stream is still not repaired.

## Growth in a long run

In 33 minutes of `endurance.yaml`, the heap of a process with 50 handhelds grew from 69 to 90 MB. I suspected the attachments. Heap profiles of
smaller fleets, one a minute, showed these instead:

| What grew | Bound |
|---|---|
| The cipher cache, the largest part | It was 512 entries of 1 KB per handheld, so 25 MB per process. It is now 128 |
| The shared secrets | About 150 bytes per member of the mission that a handheld has talked to |
| The first key of each index block, 0.3 MB in 15 minutes | The capacity of the store |
| The load generator's record of each job, 3.4 MB in 15 minutes | None. It detects a second outcome at any later time. It is now less than half the size, and no field device has it |
| On a drone, the marks | 65,536 |

Afterwards such a process still grew slowly. Its heap went from 65 to about 72 MB in the first 15 minutes. In another run, the mean private memory
of five of them went from 196 to 206 MB between minutes 49 and 64. No run was long enough to show a plateau.

## What was still growing after two hours

In [the two-hour run](large-and-long-runs.md#two-hours), a process of 50 handhelds went from 185 to 207 MB. To see two hours of a handheld's work in less time, 12 handhelds in one
real process got 10 jobs and 200 messages a second for 20 minutes, with a report for 5% of the jobs. A temporary hook wrote a heap profile after a collection every two minutes.

| Part of the live heap | Growth from minute 4 to 20 (9,600 jobs, 192,000 messages) | Bound |
|---|---|---|
| The load generator's record of each job | 2,460 KB, or 257 bytes a job | None; no field device has it |
| The first key of each block of the archive's indexes | 230 KB, or 1.2 bytes a message | The store's capacity. [Two million records](storage-engine.md) take 2.4 MB |
| The inputs that are kept for previews | None; they fill their 48 MiB within the first minute | 48 MiB |
| Everything else | No trend; 5.2 to 6.1 MB in six profiles, the indexes included | |

Between the first and the last half hour, 50 handhelds of that run submitted about 33,000 jobs. Their records are 8.4 MB of heap, and the collector's headroom of 120% makes that
18 MB of the 22. The indexes add about 1.5 MB. So the product's memory is bounded, and nearly all of the growth is the benchmark's own.

I had suspected mapped archive pages. The store maps no file: it reads with `pread`, so the page cache does not count toward its resident memory.
The generator keeps its records, because they are what detects a second outcome or a second report at any later time.

## Urgent messages

The urgent p99 at peak was 122 to 171 ms against a goal of 150 ms. I expected queues or blocked predecessors, and traced every hop of
1,928 urgent messages in `simulate peak --duration 8s --set messages.urgent_fraction=0.05`. Neither explained the slowest 24.
A hop takes 4 to 8 ms, but 6% of them took 14 to 50 ms, the time of a link retransmission. Most of the slowest messages had 7 to 12 hops and
two or three such delays. The sender's and the custodian's transmissions usually took the same path and were delayed together.

| Transmitted twice on each hop | Seed 11: urgent p99, ms | Extra packets | Seeds 12, 13, 14 |
|---|---|---|---|
| Nothing | 121 | 0 | 121, 132, 127 |
| The whole urgent class, with job control | 100 | 122,000 | |
| Urgent messages only | 95 | 41,000 | 101, 110, 106 |
| The same, within 1% of a radio (chosen) | | | 108, 99, 105 |

For seeds 12 to 14, the second packet is omitted while the radio's queue is long. I took that for a sufficient limit, but with all
messages urgent it cost 5% of the jobs on slow radios, hence the 1% ([review.md](review.md)). At peak, job and message percentiles
did not change beyond noise. The two syncs still take up to about 20 ms each, because 50 handhelds of the testbed share one log and its
16 ms commit interval; I left that alone.
