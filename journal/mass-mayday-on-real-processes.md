# 500 maydays on real processes

## The problem

`swarmnet bench mass-mayday` [collapsed on one host](cost-of-the-redesigns.md#500-maydays-on-one-host), although the simulator met every target. The runs took at least 1 ms of processor time for each of 1.25 million deliveries, and nobody had profiled them.

All runs here were on a 32-core Xeon that compilers and tests kept at a load of 60 to 170. Each is one run, so latencies show only large differences. Processor time is more reliable.

## The profile

Four processes of 50 handhelds, in the whole scenario with seed 9101. Times are per delivery of a mayday, of which they had 98,000, and include the work of the peak load. Rows overlap.

| Part, in µs | Before | After |
|---|---|---|
| All | 589 | 410 |
| One Ed25519 verification | 122 | 115 |
| Lookups in the archive, nearly all of absent keys | 67 | 18 |
| Allocation | 57 | 31 |
| Garbage collection | 55 | 17 |
| Answering offers | 17 | 4 |
| Previews of the jobs' images, which grow with the jobs that succeed | 15 | 37 |

**Wrong guesses.** No signature is checked twice: the replica trusts the event of an authenticated message. Nothing is quadratic in the number of maydays, and there is no sync or JSON round trip for each event.
The fold cannot be the cause, because a benchmark's handhelds store events but run no incident log. Its cost on a real handheld is therefore not in these figures.

**The cause was that a handheld opened every delivery in the tick in which it arrived.** On a saturated processor, a late tick found more deliveries and became later still, up to seconds. The handheld's own mayday and its
acknowledgements waited behind them. Drones took that for silence, so messages were announced and routed again: 16 million forwarded datagrams against 4 million afterwards. The run then lasted 80 s, in which the drones
alone used 11 cores. That long drain made up about half of the "1 ms".

## The floor

| Work | For 1,224,510 deliveries | Cores, within the burst's 10 s | Within 15 s, as the target of 5 s allows |
|---|---|---|---|
| The signature alone, 115 µs | 141 s | 14 | 9 |
| With the inbox, the mission log and the store, about 260 µs by the profile | 320 s | 32 | 21 |

The peak load takes about 20 cores besides. **So 32 cores cannot hold the whole scenario**: the signatures alone take all that is left. It needs at least 41, or two hosts. A real handheld spends 1.3% of a core of this speed.

## What each change gains

An eighth of the swarm, with the same 50 maydays a second, confined to 4 cores, is as overloaded as the whole on 32. The command is in [the entry on the log](all-hands-log.md#measurements-up-to-commit-59d20f02); the seed is 9102. No delivery was missing in any run.

| Variant | Post p50 / p99, ms | All hands p99, s | Jobs on time | Emulator lag p99, ms | Processor, s |
|---|---|---|---|---|---|
| Before | 2,789 / 14,342 | 27 | 29% | 1,475 | 153 |
| Paced: 8 deliveries in 16 lags | 148 / 1,289 | 31 | 50% | 279 | 173 |
| Paced: 8 in 64 lags | 73 / 442 | 56 | 76% | 115 | 227 |
| **8 in 16 lags, and lookups without allocation** | **121 / 521** | **23** | **56%** | **168** | **144** |

The two middle rows had one budget for all priorities, and no upper limit of the interval.

**Pacing** (`allhands/intake.go`) ends the collapse. The backlog waits on the handheld, in a bounded queue, instead of in its event loop. The factor 64 helps jobs and the post, but nearly doubles the time until rescuers see a mayday, and it
would slow a real handheld that lags for another reason. The factor 16 costs all hands little. Urgent entries have their own budget, so a backlog of chat delays no mayday. Offers wait behind the deferred deliveries, or each would request its entry again.

**Lookups** (`archive.findReference`). Each new event looks up its own key and its links, which are absent, in every index. Each lookup decoded a whole block into 10 KB of new strings and structs. It now searches a pooled buffer in place.
`BenchmarkAbsentKeyAmongTwoMillionRecords` allocates 32 bytes instead of 51,292, and took 21 µs instead of 161 on the busy host.

The whole scenario, with both changes, on seed 9101:

| | Before | After |
|---|---|---|
| Post p50 / p99, ms | 5,886 / 35,730 | 256 / 1,334 |
| All hands p50 / p99, s | 34 / 55 | 12 / 24 |
| Jobs on time | 20% | 39% |
| Violations | 552 of P4, 10 of P3, and P5 | P5 |
| Processor, s | 1,823 | 1,161 |
| Emulator lag p99, ms | 2,621 | 303 |

The slowest maydays at the post took about as long to become `stored`, so the remaining delay is before or near the sender, not at the post.

**The cost.** With all 32 cores for the eighth (seed 9104), both versions pass. The p99 at the post fell from 156 to 101 ms, and that at all hands rose from 622 to 998 ms, because other work made the loops lag.
The simulator shows no change at that size: 85 against 80 ms at the post, and 459 ms at all hands in both (seed 9103).

**The violations of P3 were the checker's.** A recipient that waits 4 s for a mayday's predecessor adds a repeat to its inbox, under an ID that nobody has submitted. The history now marks it with `repeat_of`, and the checker requires that it names a mayday
of that sender to that recipient. The original must still arrive, and only that counts for latency.

## Not done

- **Sharing verifications among the handhelds of a process** would save 14 cores, but no real handheld can do it.
- **Batch verification** might halve 28% of the profile. That does not change the answer for one host, and needs another library.
- **Fewer offers.** A drone still offers every unacknowledged entry to a slow client twice a second: 20 million offers in the whole run, against 37 million before. A handheld now only queues their IDs, and without overload there are 0.06 for each delivery.
- **Mark queries.** A direct message waits for its sender's deferred mayday, so its custodians ask all drones about that. The 1,442 floods of the whole run reached the relays' rate limit. Such messages took up to 27 s (p99), as long as the maydays.
- **A Bloom filter for each index** would remove the remaining lookups, but its memory grows with the archive.

## Size

About 110 lines in `protocol/allhands` and 45 in `store/archive`. No new packet type: a delivery now carries the flag that offers had. One new duration constant, `maxIntakeInterval`.
