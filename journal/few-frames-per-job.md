# Few frames for each job

**Problem.** On Wi-Fi an exchange costs 300 to 450 µs before its first byte, and the mesh has about 35 frames a second for each drone. A job was built for links on which a small packet is free.

Counts for each job, from the tables of `swarmnet simulate scenarios/wifi-small.yaml --message-rate 0 --set 'messages.maydays=[]'`. Before is bb5516dd at 4 jobs/s for 10 s, and after is the commit "Relay a holder's reports…" at 50 jobs/s for 15 s,
both with uploads of 180 KB. The loads differ because the old protocol collapsed above 4 jobs/s, and a quarter of the later run's jobs were refused, so its counts include their queries.

| Datagrams for each job | Before | After |
|---|---|---|
| Renewals and leases | 9.6 | 2.6 |
| Stream statuses and probes between drones | 4.2, all urgent | 1.5, none urgent |
| Stream statuses and probes of the upload | 4.4, all urgent | 2.9, one urgent |
| Parity | 1.1 | 0 |
| Parts of a split scan | 1 | Under 0.1 |
| Receipts from the handheld | 2, one of them relayed | 1 |
| Frames of the second copy | 24 | 5, with the link layer's bursts |

One `mediumProfile` holds the classes and times that differ, so both media run the same state machine. A new packet type, `typeRelayedReport`, keeps a result independent of the directory.

| Duration | Dedicated links | Shared channel |
|---|---|---|
| Renewal interval; lease | 60 ms; about 180 ms | 500 ms; about 1.2 s |
| Start after an answer | 400 ms | The whole lease |
| Stream status | 60 ms | 400 ms |
| Least timeout; query interval | 50 ms; 100 ms | 250 ms; 500 ms |

The price is the scan's latency: without a split, `execute` takes 165 ms at the median instead of 25 ms after the upload. A split is still chosen when it gains 120 ms.

## What failed

- **Queries to both drones every 250 ms.** When copies were slow, every slow job added four urgent frames a round, half of them relayed. They outranked the copies, and the mesh stayed collapsed: 1,152 urgent frames a second, and 44% on time (seed 2, 50 jobs/s).
  The requester now asks only the holder, and for the last forecast only a drone whose answer could admit the job. That landed together with the sensing of the mesh, and both gave 97%.
- **Replacing a partner after 250 ms of silence.** Congestion also causes that silence, and each replacement added a copy. The link's failure detector tells the two apart, because its probes pass the queues.
- **Routing a remote holder's result.** The holder had to find a handheld that it had never heard of, and after a handover the directory was out of date. The traced failures among 6 of 616 admitted jobs were of this kind, which broke P4. The anchor now relays the first reports.
- **A long lease with the old grace.** A live holder whose scan process had stalled got three leases, which exceeded the deadline. I found that by running the package's tests with a survey switched on. The holder now resigns, and the grace ends in time for a takeover.

With a drone killed every 5 s, `wifi-small` at full load had 99.66% of 2,976 jobs on time, 20 takeovers and no failed job (seed 12, 60 s).
