# Jobs in a large swarm on Wi-Fi

**Problem.** 1,000 drones on three radios finished [about 40% of their jobs on time](idle-traffic.md#the-starts-lists-traced) at the load for each drone that 150 carry (`scenarios/variants/wifi-large.yaml`).

The runs below have 400 drones and 6,710 handhelds at the same density, with 533 jobs and 8,800 messages a second for 12 s, on seed 12001. The load begins when the drones are ready.

## What grows with the swarm

| Run | Jobs on time | Mesh busy |
|---|---|---|
| Before | 88.6% | 74% |
| The load begins 16 s later | 91.4% | 70% from its fifth second |
| No messages | 99.8% | 44% |

The access channels are no busier than with 150 drones. The messages collapse the mesh, which moves them to the third radio, and the jobs' throttle then refuses jobs.

| Term | Measurement |
|---|---|
| The paths of far messages | 39% of the messages go anywhere, over a distance that grows with the square root of the swarm |
| The channel's reuse | 400 drones carry 15,000 hops of deliveries a second, and 150 drones carry as many. Most drones of the small swarm are near its edge, where half of their range is empty |
| Rendezvous drones | Beyond the vicinity, a first message passes one. That is 30 to 50% of all hops of deliveries in these runs |
| Lookups | Once receipts were 4 s late, each drone asked for its unknown recipients: 11,000 hops a second, more than the deliveries |
| The directory's start | 3.2 MB/s in the first 3 s, beside 5.6 MB/s of deliveries. 0.5 MB/s of it was news that stalled links had rerouted |
| Windows | 24 far messages from each drone are several seconds of the whole mesh's capacity, and leave before the first far receipt returns |
| Survivor reports in the urgent class | Each goes to a team, which for searchers is spread over the area. Each hop costs two frames, and together they took a fifth of the mesh |
