# Journal

One entry per key decision: the problem, the options with their numbers, and the wrong guesses. The figures are those of
the commit at which each was written; [performance.md](../docs/performance.md) has the current ones.

## Jobs and custody

- [The baseline](baseline.md)
- [The commit point, leases and fencing](commit-point-and-fencing.md)
- [Custody: each copy looks after itself](custody.md)
- [Proof of life, and fewer heuristics in custody](proof-of-life.md)
- [Placement and admission](placement.md)
- [Admission that tells the truth](job-admission.md)
- [One admission rule](one-admission-rule.md)
- [Admitting a job on its progress](late-admission.md)
- [The scan overlaps the upload](scan-during-upload.md)
- [The rest of the job tail](job-tail.md)
- [One division of the work between two drones](one-work-division.md)
- [A drone that hears the handheld but no other drone](isolated-custodian.md)
- [Restarts: incarnations, tombstones and the recovery of a handheld](restarts.md)
- [A restart is a crash unless a tombstone says otherwise](crash-or-rollback.md)
- [Leases that need progress, and cost little in a long queue](progress-and-backlog.md)
- [The second copy: over the mesh or from the handheld](second-copy.md)
- [Lossless compression of raw thermal files](raw-compression.md)

## Scans

- [The person detector](person-detector.md)
- [A network that streams and splits, and its kernels](streaming-network.md)
- [Training for every size and posture](detector-training.md)
- [A second network against false alarms](verifier.md)
- [Training both networks together](joint-training.md)
- [A wider verifier and harder crops](wider-verifier.md)
- [Whole files, and rainbow palettes](image-formats.md)
- [Telling thermal images from photos](modality.md)
- [Uploading rows instead of files](row-stream.md)
- [Keeping a bad image from harming anything else](scan-isolation.md)
- [Sensor counts, and where a person is](ground-position.md)
- [External job kinds: limits without a sandbox](external-commands.md)
- [A drone's camera is a handheld inside the drone](drone-camera.md)
- [Videos become jobs frame by frame](video.md)

## Network

- [Link transport](link-transport.md)
- [Link prediction](prediction.md)
- [Link-state, position-based forwarding or flooding](routing.md)
- [Routing without positions](distance-vector.md)
- [A smaller router](route-ablation.md)
- [Which autopilot is ours, and what to send it](autopilot.md)
- [Finding a handheld](directory.md)
- [Rates and timers from the link](measured-rates.md)
- [A link that follows its acknowledgements](delay-window.md)
- [Telling a queue from jitter, a delay step and a busy channel](queue-or-delay.md)
- [Overload loops in the link and transfer layers](overload-loops.md)
- [A collapse that outlived its cause](congestion-collapse.md)
- [A mayday on one overloaded channel](mayday-on-one-channel.md)
- [Identities, handshakes and revocation](identity.md)
- [Encryption: per link, per datagram and per message](encryption-layers.md)
- [Detecting one key on two devices](duplicate-keys.md)
- [Teams, replacements and exports](mission-changes.md)

## Messages

- [Message order: each message names its undelivered predecessor](message-order.md)
- [Message backlog: pace by queueing delay, per node](message-backlog.md)
- [Message delivery: push what is small and new, announce the rest](message-delivery.md)
- [Nothing unread is deleted, and a mayday always has room](message-archive.md)
- [A person as the unit of messaging](message-persons.md)
- [A message window that counts load](message-window.md)
- [Slowing ordinary messages, and not transmitting during the sync](message-throttle.md)
- [A finding travels ahead of its pictures](attachments.md)
- [What a message costs](message-cost.md)
- [Switching off the heuristics of messages, custody and routing](message-ablation.md)
- [A smaller message core](message-core.md)
- [Delivery without a path: ferries](ferry.md)
- [A new all-hands key at each revocation](key-rotation.md)
- [Telemetry: one unicast report per drone, paced by the command post](telemetry.md)

## Process and storage

- [Event loop: one wake-up per tick](event-loop.md)
- [Store: a log of recycled segments](store.md)
- [Storage engine: damage costs only the damaged records](storage-engine.md)
- [Fewer syncs, and a short last one](fewer-syncs.md)
- [A fast start on a slow disk](fast-start.md)
- [Growth of memory and disk under steady load](state-growth.md)
- [Host CPU: a flat profile, and what one machine can carry](host-cpu.md)
- [Processor time: the roofline, and why the swarm is far above it](cpu-roofline.md)
- [Processor time on one host](processor-time.md)
- [Archive: records that last for the mission](archive.md)
- [Disk reads of requests, and what counts as read](disk-reads.md)
- [Absent peers must not fill the send buffer](absent-peers.md)
- [Field mode](field-mode.md)

## Interfaces

- [Local interfaces: service layer, access control and timing](local-interfaces.md)
- [A refusal within 2 s, at the HTTP client](refusal-at-the-client.md)
- [Previews, job records and reports](previews.md)
- [One handheld for a team's phones](phones.md)
- [The pages: one keyed renderer, and state with one owner](page-rendering.md)
- [The incident log: a cursor over the inbox, and responses as messages](incident-log.md)
- [Open state: one incident log on every handheld](open-state.md)
- [Findings: probability, batches and the review grid](finding-triage.md)
- [A new command post catches up](command-post-catch-up.md)
- [One report per watched image, and a table that stays whole](watched-directory.md)
- [The service's components, and the ways to run a swarm](service-components.md)
- [TAK gateway: translate or tunnel](tak-gateway.md)
- [Replaying real flights](flight-import.md)

## Testing and measuring

- [Emulator: link state without a relay, at 400,000 packets/s](emulator.md)
- [Simulator: the production code on virtual time](simulator.md)
- [100,000 random fault trials](hundred-thousand-trials.md)
- [Recovery as a checked property](overload-trials.md)
- [The simulator's processor time](simulator-processor.md)
- [Radios that share the air](shared-air.md)
- [One upload for both copies: broadcast or overheard](one-upload.md)
- [Benchmark evidence and the launcher](benchmark-evidence.md)
- [Peers: tuning the stack that swarmnet is compared with](peers.md)
- [Independent check of the promises](independent-check.md)
- [Independent check in field mode](independent-check-field.md)
- [Changed tests, and the third independent check](test-changes.md)
- [The test of each known fault](case-coverage.md)
- [Review of the assembled system](review.md)
- [Review of the testbed, the tools and the peers](testbed-review.md)
- [Review of the store, messages, attachments and custody](review-store-and-messages.md)
- [New-user trial and review of the interfaces](new-user-trial.md)
- [Reading the docs back without the code](docs-read-back.md)
- [The code against its specifications, and the TAK credential](specifications.md)
- [Running on many machines](many-machines.md)
- [Towns, 1,000 machines and two hours](large-and-long-runs.md)
- [Measuring the final code: two hosts, and what failed](final-measurements.md)
- [Measuring the streamed scan on one host](measurements-streaming.md)
- [Measuring against the previous release on one host](measurements-one-host.md)
- [Every reference scenario after late admission](release-measurements.md)
