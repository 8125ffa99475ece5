# Journal

One entry per key decision: the problem, the options with their numbers, and the wrong guesses. The figures are those of
the commit at which each was written; [performance.md](../docs/performance.md) has the current ones.

## Jobs and custody

- [The baseline](baseline.md)
- [The commit point, leases and fencing](commit-point-and-fencing.md)
- [Custody: each copy looks after itself](custody.md)
- [Holder sets: a distant third copy, and one deletion rule](holder-sets.md)
- [Repair lanes](repair-lanes.md)
- [Third copies on a contended mesh](third-copies-on-wifi.md)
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
- [Restore is an operation](restore-operation.md)
- [A refusal after a restart names no cause](refusal-cause.md)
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
- [A teacher for the detector](detector-on-a-gpu.md)
- [Whole files, and rainbow palettes](image-formats.md)
- [Telling thermal images from photos](modality.md)
- [Uploading rows instead of files](row-stream.md)
- [Uploading only what the detector sees](quantized-upload.md)
- [Keeping a bad image from harming anything else](scan-isolation.md)
- [Sensor counts, and where a person is](ground-position.md)
- [External job kinds: limits without a sandbox](external-commands.md)
- [A drone's camera is a handheld inside the drone](drone-camera.md)
- [A drone scans on every spare core](every-core.md)
- [Scans on the handheld, and a batch that finds its own parallelism](local-scans.md)
- [Videos become jobs frame by frame](video.md)
- [A scan searches only ground at which it could see a person](ground-resolution.md)
- [An uncertainty that covers unverified inputs](unverified-positions.md)
- [Scans are identified by content](scan-identity.md)
- [No single processor is trusted](untrusted-processors.md)
- [Corrections are items in custody](correction-custody.md)
- [Corrections, tombstones, callsigns and retention on real processes](check-of-corrections-and-retention.md)
- [The promises on the Wi-Fi model](check-of-wifi.md), and [the tests that changed with it](test-changes.md)
- [Causes of the failed fault trials on Wi-Fi](failed-wifi-trials.md)

## Network

- [Link transport](link-transport.md)
- [Frozen formats and the mission's version](versions.md)
- [Link prediction](prediction.md)
- [Link-state, position-based forwarding or flooding](routing.md)
- [Routing without positions](distance-vector.md)
- [A smaller router](route-ablation.md)
- [Which autopilot is ours, and what to send it](autopilot.md)
- [Finding a handheld](directory.md)
- [A directory by lookup, with news for the vicinity](directory-lookup.md)
- [The traffic of an idle swarm on a shared channel](idle-traffic.md)
- [What a loaded mesh sends besides payload](control-airtime.md)
- [Jobs in a large swarm on Wi-Fi](large-wifi-swarm.md)
- [The 20 MHz mesh, and the holds of long paths](narrow-mesh.md)
- [Rates and timers from the link](measured-rates.md)
- [A link that follows its acknowledgements](delay-window.md)
- [Telling a queue from jitter, a delay step and a busy channel](queue-or-delay.md)
- [Overload loops in the link and transfer layers](overload-loops.md)
- [A collapse that outlived its cause](congestion-collapse.md)
- [A mayday on one overloaded channel](mayday-on-one-channel.md)
- [Relaying between handhelds](direct-links.md)
- [Radios that lose large packets, and slow drones](large-packet-loss.md)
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
- [One rule of flow control for messages](flow-control.md)
- [The search for stable states of the flow window](recovery-search.md)
- [Findings above ordinary messages](priority-of-findings.md)
- [Deferring recovery work on a congested mesh](congestion-deferral.md)
- [Fewer bytes on each hop of a message](lean-deliveries.md)
- [Timeouts that follow the feedback delay](feedback-delay.md)
- [Fewer datagrams and frames for each message](postponed-copies.md)
- [A finding travels ahead of its pictures](attachments.md)
- [What a message costs](message-cost.md)
- [Switching off the heuristics of messages, custody and routing](message-ablation.md)
- [A smaller message core](message-core.md)
- [Exact receipts, flags, and cursors without a clock](exact-receipts.md)
- [A repeat after a disk loss that nothing shows](unwitnessed-disk-loss.md)
- [Delivery without a path: ferries](ferry.md)
- [One all-hands log on the drones](all-hands-log.md)
- [500 maydays on real processes](mass-mayday-on-real-processes.md)
- [The trials that failed after the redesigns](failed-trials.md)
- [One repair path: set reconciliation](setsync.md)
- [A new all-hands key at each revocation](key-rotation.md)
- [A revocation at the peak load](key-broadcast.md)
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
- [Small computers: the cipher, idle wake-ups, one message at a time and exports](small-computers.md)
- [Archive: records that last for the mission](archive.md)
- [Tombstones: the data files alone determine the archive](archive-tombstones.md)
- [Disk reads of requests, and what counts as read](disk-reads.md)
- [Absent peers must not fill the send buffer](absent-peers.md)
- [Field mode](field-mode.md)
- [Planning a mission](planning.md)

## Interfaces

- [Local interfaces: service layer, access control and timing](local-interfaces.md)
- [A refusal within 2 s, at the HTTP client](refusal-at-the-client.md)
- [Previews, job records and reports](previews.md)
- [One handheld for a team's phones](phones.md)
- [A status describes the person, not the handheld](persons-not-handhelds.md)
- [Callsigns after a lost disk](callsigns-after-a-lost-disk.md)
- [Persons in events](persons-in-events.md)
- [The pages: one keyed renderer, and state with one owner](page-rendering.md)
- [The incident log: a cursor over the inbox, and responses as messages](incident-log.md)
- [Open state: one incident log on every handheld](open-state.md)
- [The mission log: events, a fold and one repair path](mission-log.md)
- [An independent check of the mission log](mission-log-check.md)
- [A cancellation and a mayday that follow a lost disk](intents-after-a-lost-disk.md)
- [A mayday whose records are all damaged](lost-maydays.md)
- [Bounding a rescuer's mission log, and reports for an idle phone](log-retention.md)
- [The offline map: file format, import, hazards and the team's ground](offline-map.md)
- [Sectors and tasks on the mission log](sectors-and-tasks.md)
- [Findings: probability, batches and the review grid](finding-triage.md)
- [Ranking findings by their recurrence](recurrence.md)
- [A new command post catches up](command-post-catch-up.md)
- [One report per watched image, and a table that stays whole](watched-directory.md)
- [The service's components, and the ways to run a swarm](service-components.md)
- [TAK gateway: translate or tunnel](tak-gateway.md)
- [Replaying real flights](flight-import.md)

## Testing and measuring

- [What the redesigns cost, and what they left open](cost-of-the-redesigns.md)
- [What the fixes since f086509 cost at peak load](cost-of-the-fixes.md)
- [Emulator: link state without a relay, at 400,000 packets/s](emulator.md)
- [Simulator: the production code on virtual time](simulator.md)
- [100,000 random fault trials](hundred-thousand-trials.md)
- [Recovery as a checked property](overload-trials.md)
- [The simulator's processor time](simulator-processor.md)
- [A smaller and faster simulator](simulator-speed.md)
- [Real files in the simulator](simulator-real-files.md)
- [Scenarios for a disaster's faults](disaster-scenarios.md)
- [A frame-level model of Wi-Fi](wifi-model.md)
- [Default settings of the Wi-Fi radios](wifi-defaults.md)
- [Access channels](access-channels.md)
- [One drone for each handheld, and handover](access-handover.md)
- [Power and other settings of the access radios](access-power.md)
- [Where the access channels' airtime goes](access-airtime.md)
- [Grants by the drone, and admission on a shared channel](upload-grants.md)
- [Access links in ruins](ruins.md)
- [The channel map of a dense fleet](dense-fleets.md)
- [A crowd of 400 under a few drones](crowds.md)
- [Few frames for each job](few-frames-per-job.md)
- [Second copies on a crowded channel](copy-slots.md)
- [The standby that overhears](overhearing.md)
- [A second transport for shared channels](burst-transport.md)
- [Maydays, urgent retries and pictures on a shared channel](maydays-on-a-shared-channel.md)
- [Maydays by broadcast](mayday-broadcast.md)
- [500 maydays in 10 s on Wi-Fi](mayday-burst.md)
- [The slowest urgent messages](urgent-tail.md)
- [Detours around a blocked link](detours.md)
- [Which drones become neighbors on a shared channel](mesh-topology.md)
- [Link state on a shared channel](mesh-link-state.md)
- [Settings of the mesh radio](mesh-radio-settings.md)
- [Scheduled airtime between drones](scheduled-airtime.md)
- [Two channels for batches and copies](two-channels.md)
- [Long copies, and where the interference comes from](long-copies.md)
- [A priority for late second copies](copy-priority.md)
- [Blockages that the radio reports](failure-reports.md)
- [Surges on the wide channels](surges.md)
- [The drones in the middle, and routes that follow the load](starved-drones.md)
- [The baseline on Wi-Fi](wifi-baseline.md)
- [From one job a second to two hundred on Wi-Fi](wifi-capacity.md)
- [Where the time goes](time-budget.md)
- [Field mode runs Linux's Wi-Fi](field-radios.md)
- [Does `large.yaml` deliver every message again?](large-after-the-overload-fixes.md)
- [The capacity with only what Linux allows](linux-limits.md)
- [`wifi.yaml` on real processes](wifi-on-many-machines.md)
- [Review of the Wi-Fi model](wifi-model-review.md)
- [Radios that share the air](shared-air.md)
- [One upload for both copies: broadcast or overheard](one-upload.md)
- [Benchmark evidence and the launcher](benchmark-evidence.md)
- [Peers: tuning the stack that swarmnet is compared with](peers.md)
- [Independent check of the promises](independent-check.md)
- [Independent check in field mode](independent-check-field.md)
- [The independent check of holder sets, flags, the all-hands log and restore](independent-check-redesign.md)
- [An independent check of scans, phones and pages](independent-check-of-scans-and-pages.md)
- [The independent check of overhearing, direct links and the flow window](independent-check-of-overhearing.md)
- [The independent check of the congestion deferral](check-of-congestion-deferral.md)
- [Independent check of upgrades, tasks, the map and the Wi-Fi changes](independent-check-of-upgrades.md)
- [Which test checks which guarantee](evidence.md)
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
- [Every scenario after the redesigns](format-5-measurements.md)
- [An independent check of the fixes for flights, channels, imports, isolation and the mission log](check-of-imports-and-mission-log-fixes.md)
- [A check of the fixes for messages and scans](check-of-message-and-scan-fixes.md)
- [Check of the fixes for mayday paths, privacy and clients](check-of-paths-privacy-and-clients-fixes.md)
- [Open bugs' causes, and leads that were not tried](open-leads.md)
- [Three reproduction scripts that correct fixes outdated](replaced-scripts.md)
- [Check of the fixes for disks, backups and replacements](check-of-disk-and-restore-fixes.md)
- [Check of the fixes for videos and cameras](check-of-video-fixes.md)
- [Check of the fixes for TAK, arming, quotas and failed loads](check-of-tak-arming-and-quota-fixes.md)
- [Check of the fixes for statuses, markers, tasks and exports](check-of-status-and-marker-fixes.md)
- [Check of the fixes for group keys, closures, pairing, dropped frames and imports](check-of-key-import-and-pairing-fixes.md)
- [Check of the fixes for `send`, `--watch`, zooms, restores and TAK's dismissals](check-of-client-and-camera-fixes.md)
- [Check of the fixes for flags, gaps and backlogs](check-of-flags-and-backlog-fixes.md)
- [Check of the fixes for the pages and "Scans on time"](check-of-page-and-telemetry-fixes.md)
- [Check of the fixes for moves of markers, adopted actions, rescans and CASEVAC requests](check-of-move-and-adoption-fixes.md)
- [Check of the fixes for jobs, scans and the directory](check-of-job-and-directory-fixes.md)
- [What the fixes of format 6 cost at the peak load](cost-of-the-bug-fixes.md)

## Bugs

The first digit of a number is its rank: 1 for lost data or access, 2 for another wrong answer, and 3 for another broken promise. Later finds have no number.

- [101: Repair was far slower than the link](bugs/bug-101-slow-repair.md)
- [102: A hand-over did not finish, or moved nothing](bugs/bug-102-hand-over.md)
- [103: An absent team mate blocked the stream to a present one](bugs/bug-103-absent-team-mate.md)
- [103: The repeat of a long mayday blocked its stream](bugs/bug-103-oversized-mayday-repeat.md)
- [104: Messages did not arrive although a path existed](bugs/bug-104-first-hop.md)
- [105: A photo reads `stored` while its picture is on no drone](bugs/bug-105-photo-not-stored.md)
- [106: A full inbox deleted unread reports, markers and responses](bugs/bug-106-full-inbox-deletes-unread-reports.md)
- [107: Three maydays filled the drones](bugs/bug-107-escalated-backlogs.md)
- [108: A full disk reset the message sequence, and refused a mayday of under 4 KiB](bugs/bug-108-full-disk-resets-sequence.md)
- [109: A stored message was never delivered after its predecessor's marks were lost](bugs/bug-109-marks.md)
- [110: A commit whose sync failed counted as synced after a restart](bugs/bug-110-failed-sync-counts-as-synced.md)
- [111: Synced data vanished with no fault](bugs/bug-111-synced-data-vanishes-silently.md)
- [112: The background check read the page cache](bugs/bug-112-check-reads-page-cache.md)
- [113: One bad sector stopped a node, or cost both records of an outcome](bugs/bug-113-one-bad-sector.md)
- [114: An upgrade ignored refused writes](bugs/bug-114-upgrade-ignores-refused-writes.md)
- [115: A backup of a running node lacked older messages](bugs/bug-115-backup-of-running-node.md)
- [116: An accepted job failed after ordinary restarts](bugs/bug-116-accepted-job-fails-after-restarts.md)
- [117: The most crowded image failed, and waiting jobs blocked others](bugs/bug-117-crowded-image-and-waiting-jobs.md)
- [118: Maydays and cancellations had no order across restarts](bugs/bug-118-order-of-maydays.md)
- [119: An assignment was lost, closed or shown to the wrong rescuer](bugs/bug-119-status-of-grouped-messages.md)
- [120: A new or restored post missed open incidents](bugs/bug-120-catch-up.md)
- [121: A new device missed an open mayday, or kept a closed one](bugs/bug-121-maydays-for-new-devices.md)
- [122: TAK dropped, ended or revived emergencies, and hid findings](bugs/bug-122-tak-alerts-and-findings.md)
- [123: One timestamp broke the listings and destroyed a finding](bugs/bug-123-unencodable-time.md)
- [124: Private texts reached other people](bugs/bug-124-private-texts.md)
- [125: A phone could hide another person's mayday or report](bugs/bug-125-phone-hides-other-persons-incident.md)
- [126: A device lacks the group key, or a revoked device keeps it](bugs/bug-126-group-key.md)
- [127: Access outlives a revocation or a mission, and the installer exposes a password](bugs/bug-127-revocation-and-credentials.md)
- [128: One damaged bulletin file prevents every start](bugs/bug-128-damaged-bulletin-file.md)
- [129: A revoked phone still acts, and a private message reaches somebody else](bugs/bug-129-phone-access.md)
- [130: `inbox --follow` ends, and a mayday loses its text](bugs/bug-130-follow-and-mayday-text.md)
- [131: A file is never scanned, or its survivor is never reported](bugs/bug-131-unscanned-files-and-unsent-reports.md)
- [132: A file that shows a person is cleared](bugs/bug-132-damaged-files-cleared.md)
- [133: A drone's camera skips files or frames while `/healthz` is ok](bugs/bug-133-camera-skips-files.md)
- [134: An unanswered mayday looked acknowledged](bugs/bug-134-answer-without-subject.md)
- [134: A tab showed one person's chat under another's name](bugs/bug-134-token-of-another-tab.md)
- [134: A mayday, a text or a photo stayed in the browser or vanished](bugs/bug-134-unsent-messages.md)
- [135: A question stopped the alarm, and a message out of sight was marked read](bugs/bug-135-blocked-alarm-and-unseen-text.md)
- [135: The console acknowledged, lost or repeated an action](bugs/bug-135-console-actions.md)
- [135: Typing judged findings, and the grid did not follow them](bugs/bug-135-review-grid.md)
- [136: Two tests failed on a busy host](bugs/bug-136-tests-fail-on-busy-host.md)
- [137: A message that nobody received read `delivered`](bugs/bug-137-backlog-reads-delivered.md)
- [138: The detector cleared more images with people than its predecessor](bugs/bug-138-operating-point.md)
- [201: Wrong states and notices around a revocation](bugs/bug-201-revocation-states.md)
- [202: `stored` and `delivered` went back to `queued`](bugs/bug-202-states-go-back.md)
- [203: A mayday's repeat was a duplicate in the inbox](bugs/bug-203-repeat-in-the-inbox.md)
- [204: The console shows a rescuer's contact or position wrongly](bugs/bug-204-contact-and-position.md)
- [205: After an upgrade, messages were reordered, a retry was refused, and `resend` missed messages](bugs/bug-205-upgrade-changes-messages.md)
- [206: A power cut reported a loss that did not happen](bugs/bug-206-power-cut-reports-false-loss.md)
- [207: A refusal was forgotten in a crash](bugs/bug-207-refusal-forgotten-in-crash.md)
- [208: A restored handheld got a second outcome although the tombstones were reachable](bugs/bug-208-second-outcome-after-rollback.md)
- [209: A drone's own fault became the job's final error](bugs/bug-209-drone-fault-fails-job.md)
- [210: Marker edits were lost, and `resend` duplicated or reopened](bugs/bug-210-marker-edits-and-resends.md)
- [211: Rescuers were sent to a wrong position, or were not told](bugs/bug-211-positions-and-notices.md)
- [212: A survivor is placed outside the stated uncertainty](bugs/bug-212-misplaced-survivors.md)
- [213: A TAK device's map was incomplete or out of date](bugs/bug-213-tak-map.md)
- [214: Invisible characters and stray rows in a device list](bugs/bug-214-device-list.md)
- [215: A retry makes a second job, or gives up](bugs/bug-215-client-retries.md)
- [216: Withdraw all missed the images that were still in the browser](bugs/bug-216-withdrawal-misses-browser.md)
- [216: A withdrawal misses part of its batch](bugs/bug-216-withdrawal-misses-part-of-batch.md)
- [217: One revoked phone kept a team's chat from being sent](bugs/bug-217-absent-guest-blocks-team.md)
- [217: A paired phone cannot be answered, even after its mayday](bugs/bug-217-phone-cannot-be-answered.md)
- [218: A report's state is wrong, and a report can miss every command post](bugs/bug-218-report-state.md)
- [219: One person is reported up to 20 times](bugs/bug-219-repeated-reports.md)
- [220: Duplicates and overtaking after a handheld lost its disk](bugs/bug-220-lost-disks.md)
- [221: Smaller wrong states on the pages](bugs/bug-221-wrong-states-on-pages.md)
- [301: One handshake starts an endless series](bugs/bug-301-handshake-loop.md)
- [301: Repeated requests fill a narrow link for ever](bugs/bug-301-request-timeout.md)
- [302: Each backlog kept 2 MiB in memory](bugs/bug-302-backlog-memory.md)
- [302: A post's memory grew by 0.8 KB with each incident](bugs/bug-302-memory-of-the-incident-log.md)
- [303: A disk with free space counted as full, and the log kept dead files](bugs/bug-303-free-space-counts-as-full.md)
- [304: A job was neither accepted nor refused, or was admitted without a chance](bugs/bug-304-job-neither-accepted-nor-refused.md)
- [304: Admitted jobs missed their deadline in a surge with stalls (partly open)](bugs/bug-304-surge-with-stalls.md)
- [305: A failure or refusal waits for a slow disk (open)](bugs/bug-305-outcome-waits-for-sync.md)
- [306: Feasible jobs were refused or dropped](bugs/bug-306-feasible-jobs-refused.md)
- [307: `export` cannot be repeated, and accepts configurations that do not start](bugs/bug-307-export.md)
- [308: Five small faults of the API](bugs/bug-308-api-faults.md)
- [308: CSV passes control characters to a terminal](bugs/bug-308-csv-control-characters.md)
- [309: The autopilot is mistaken, not heard or not asked](bugs/bug-309-autopilot.md)
- [310: The link tests pass on their default seed only](bugs/bug-310-link-seeds.md)
- [310: A flood of messages throttles itself](bugs/bug-310-message-goodput.md)
- [310: Jobs lost their goodput in an overload](bugs/bug-310-overload-trials.md)
- [311: Checker rules and tests that were loosened](bugs/bug-311-loosened-rules.md)
- [312: The documents contradict each other](bugs/bug-312-contradicting-documents.md)
- [313: A job command or a video's decoder can read the device's key](bugs/bug-313-commands-can-read-the-key.md)
- [611: A refused write left memory changed](bugs/bug-611-refused-write-changes-memory.md)
- [612: State was confirmed or shown before its sync](bugs/bug-612-confirmed-before-sync.md)
- [613: Derived views were not rebuilt after damage](bugs/bug-613-rebuild-views.md)
- [614: One failing read of the mission log blocked every later event](bugs/bug-614-mission-log.md)
- [614: A stalled or failing read blocked everything behind it](bugs/bug-614-stalled-reads.md)
- [615: A disk stall sustained itself, and a large store refused writes](bugs/bug-615-stall-sustains-itself.md)
- [621: Repaired and delivered events took their cursors from two counters](bugs/bug-621-one-cursor.md)
- [622: A hidden cap changed the answer](bugs/bug-622-hidden-caps.md)
- [623: A mayday or an urgent order waited behind ordinary work](bugs/bug-623-maydays-behind-ordinary-work.md)
- [624: A mayday does not take a path that exists](bugs/bug-624-mayday-paths.md)
- [624: The search for other partitions delayed other handhelds' maydays](bugs/bug-624-search-delays-maydays.md)
- [624: A mayday reached some handhelds of a crowd after 30 s](bugs/bug-624-crowd.md)
- [624: A message missed a ferry without GPS](bugs/bug-624-ferry-without-gps.md)
- [A handheld in coverage got no message from afar for 100 s](bugs/bug-directory-lost-registration.md)
- [A drone on Wi-Fi kept a handheld's former anchor](bugs/bug-directory-lost-news.md)
- [625: A message was accepted that could never be sent or read](bugs/bug-625-unsendable-messages.md)
- [626: Unbounded work in one turn of the event loop](bugs/bug-626-bounded-turns.md)
- [627: A picture had fewer copies than its message claimed](bugs/bug-627-copies-of-pictures.md)
- [628: The order broke without any loss](bugs/bug-628-early-without-a-loss.md)
- [629: Flags were wrong after a lost disk](bugs/bug-629-flags-after-a-lost-disk.md)
- [631: People of a file with several frames were dropped, misplaced or counted many times](bugs/bug-631-people-of-several-frames.md)
- [632: `submit` took an image as finished that was never scanned or reported](bugs/bug-632-unscanned-image-taken-as-finished.md)
- [633: An accepted job never got its result](bugs/bug-633-accepted-job-without-result.md)
- [634: "Nobody" without a search for people](bugs/bug-634-nobody-without-a-search.md)
- [635: A job was neither accepted nor refused within 2 s](bugs/bug-635-neither-accepted-nor-refused.md)
- [636: One image became two findings](bugs/bug-636-one-image-two-findings.md)
- [637: One input excluded a handheld, and `submit` ended without a result or its batch](bugs/bug-637-local-scan-and-submit.md)
- [641: Private text reached the wrong person](bugs/bug-641-private-text.md)
- [642: A name or an address stood for an identity](bugs/bug-642-names-as-identities.md)
- [643: Other programs could read secrets, and a password was printed](bugs/bug-643-secrets-leak.md)
- [644: An edit or a deletion missed some who had the marker](bugs/bug-644-marker-edits.md)
- [645: Rescuers and posts disagreed](bugs/bug-645-rescuers-and-posts-disagree.md)
- [646: Tasks lacked the mechanisms of actions](bugs/bug-646-task-requests.md)
- [647: An answer skipped the outsider who asked](bugs/bug-647-skipped-guests.md)
- [651: A full inbox deleted an unpaired phone's messages, and ignored a lagging reader](bugs/bug-651-unpaired-readers.md)
- [652: A restored node acts on its old state](bugs/bug-652-restored-node-acts-on-old-state.md)
- [653: `backup` and `restore` succeed with incomplete data, or fail when they are needed](bugs/bug-653-incomplete-backup-or-restore.md)
- [654: A replacement does not continue its predecessor](bugs/bug-654-replacement-does-not-continue.md)
- [661: Planned flights could not be flown](bugs/bug-661-planned-flights.md)
- [662: `send --mayday` gave up in a short outage](bugs/bug-662-mayday-gives-up.md)
- [662: Clients lost messages in silence](bugs/bug-662-silent-connections.md)
- [663: The pages hid maydays or claimed what did not happen](bugs/bug-663-pages.md)
- [664: Imports changed or dropped parts of a file in silence](bugs/bug-664-imports-change-files.md)
- [666: The shift report and the exports came from the present state](bugs/bug-666-shift-report.md)
- [667: The planner and the node read a country's rules differently](bugs/bug-667-regulatory-rules.md)
- [671: Maydays collapse a relayed team](bugs/bug-671-maydays-collapse-relayed-team.md)
- [671: A window with a backlog stayed small after an outage](bugs/bug-671-window-stays-small.md)
- [672: A short lag throttled a drone for many seconds](bugs/bug-672-short-lag.md)
- [673: A drone took a fifth more processor time, and repeats ignored other programs](bugs/bug-673-processor-time.md)
- [675: A refused upload kept sending](bugs/bug-675-refused-upload-keeps-sending.md)
- [`submit --watch` never finished a partly scanned video](bugs/bug-new-abandoned-partial-video.md)
- [Unicasts to absent handhelds delay the storage of later messages](bugs/bug-new-absent-handhelds-delay-storage.md)
- [Absent recipients used up the limits of everybody](bugs/bug-new-absent-recipients-exhaust-limits.md)
- [A late carrier caused a duplicate without a flag](bugs/bug-new-late-carrier.md)
- [A rolled-back handheld refused a finished job while it scanned the channels](bugs/bug-new-refusal-during-channel-scan.md)
- [A text to an absent team delayed the sender's own deliveries](bugs/bug-new-absent-team-takes-backup-probes.md)
- [Two documents disagreed on an admitted job after a restart](bugs/bug-new-admitted-job-refused-after-restart.md)
- [An all-hands mayday misses a ferry when thousands of handhelds are absent](bugs/bug-new-all-hands-mayday-misses-ferry.md)
- [A failed catch-up answer repeated its incidents every second](bugs/bug-new-answer-repeats-incidents.md)
- [The assignee of an urgent photo lacks the photo](bugs/bug-new-assignee-lacks-photo.md)
- [An assignee lacked a part of a private text](bugs/bug-new-assignee-lacks-text.md)
- [An assignment to a phone read `assigned`, and nobody was told](bugs/bug-new-assignee-not-told.md)
- [A slewed clock removed positions for hours, and a constant delay was not seen](bugs/bug-new-autopilot-clock-offset.md)
- [Messages seemed to be lost after a flood on one core](bugs/bug-new-backlog-on-one-core.md)
- [A backup that was copied over the data directory lost its messages](bugs/bug-new-backup-over-data-directory.md)
- [The testbed reported refused jobs as having no outcome](bugs/bug-new-bench-misses-withdrawn-jobs.md)
- [A message that was lost everywhere blocked its stream for ever](bugs/bug-new-blocked-stream.md)
- [A long bulletin inventory starves the group key](bugs/bug-new-bulletin-inventory.md)
- [A transient read error made a drone's camera abandon a video](bugs/bug-new-camera-video-read-error.md)
- [A catch-up dropped the tracked position of an unassigned mayday](bugs/bug-new-catch-up-drops-position.md)
- [A catch-up revived closed texts and deleted markers](bugs/bug-new-catch-up-revives-ended.md)
- [A post did not get its markers back after a large enrollment](bugs/bug-new-catch-up-sampling.md)
- [A backward step of the clock misplaced a waiting image](bugs/bug-new-clock-step-misplaces-image.md)
- [A closed mayday stayed assigned everywhere but at the closing post](bugs/bug-new-closed-mayday-stays-assigned.md)
- [A closed sighting joined an open finding](bugs/bug-new-closed-sighting-joins-finding.md)
- [A person at the end of a cold wall was cleared](bugs/bug-new-cold-surface-of-any-shape.md)
- [A waiting command counted as running, and missed its deadline](bugs/bug-new-command-waits-behind-command.md)
- [Keys closed findings, and a repeated assignment did nothing](bugs/bug-new-console-focus-and-repeats.md)
- [A fire, or calm water, hid a person](bugs/bug-new-contrast-range.md)
- [Three gaps in the conversion of incident records](bugs/bug-new-converted-incident-records.md)
- [The remedy for a conflicting enrollment left a wrong key table on disk](bugs/bug-new-copied-key-table.md)
- [The copy search blocked messages within one handheld](bugs/bug-new-copy-search-blocks-local-messages.md)
- [A damaged token stops a node for good](bugs/bug-new-damaged-credentials.md)
- [A survivor report with a damaged message was never sent](bugs/bug-new-damaged-report-is-never-sent.md)
- [Each repeated scan of a damaged video sent further reports](bugs/bug-new-damaged-video-repeats-reports.md)
- [Six departed drones kept a mayday off the next ferry](bugs/bug-new-departed-ferries.md)
- [A later message displaced a stored one whose outbox records were both damaged](bugs/bug-new-displaced-message.md)
- [A post got an absent author's incidents, but not their ends](bugs/bug-new-ends-of-absent-authors.md)
- [The exports had only the first position of a mayday's sender](bugs/bug-new-export-lacks-sender-position.md)
- [A failed start hid damage to the log](bugs/bug-new-failed-start-hides-loss.md)
- [Intact videos got gaps](bugs/bug-new-false-video-gaps.md)
- [No message crossed a partition without GPS](bugs/bug-new-ferry-without-gps.md)
- [A former assignee read a later private text](bugs/bug-new-former-assignee-reads-text.md)
- [A post with a full disk forgot its assignments and closures](bugs/bug-new-full-post-forgets-responses.md)
- [A post with a full disk withheld a position from the assignee](bugs/bug-new-full-post-withholds-position.md)
- [An assignee missed a private mayday that followed one to all hands](bugs/bug-new-further-private-text.md)
- [A GPS outage erases a rescuer's last known position](bugs/bug-new-gps-outage-erases-position.md)
- [A new enrollment repeated or lost the reports of a TIFF file that had grown](bugs/bug-new-grown-tiff-after-enrollment.md)
- [A half-covered person is cleared](bugs/bug-new-half-covered-person.md)
- [Hand-overs restarted a running command until its job failed](bugs/bug-new-hand-over-restarts-command.md)
- [Two pages of the inbox's history listed the same repeat](bugs/bug-new-history-repeats-twice.md)
- [A drone exited with 0 although it had the only copies](bugs/bug-new-incomplete-hand-over-exits-with-0.md)
- [A drone never read the rest of an .SRT file that was still being written](bugs/bug-new-incomplete-subtitles.md)
- [A new team member never got a private text](bugs/bug-new-inherited-private-text.md)
- [A reinstallation left a device's address on its former interface](bugs/bug-new-installer-keeps-address-on-old-interface.md)
- [A reinstalled device keeps its old IP address](bugs/bug-new-installer-keeps-address.md)
- [Audio between the parts of a frame made false gaps, and hid real ones](bugs/bug-new-interleaved-audio.md)
- [An interrupted start lost records of a backup, or hid a loss](bugs/bug-new-interrupted-start.md)
- [A valid photo was refused when its converter died](bugs/bug-new-killed-photo-converter.md)
- [A late datagram released a message's second copy](bugs/bug-new-late-datagram-releases-copy.md)
- [A radio that appears after the service has started gets no address](bugs/bug-new-late-interface.md)
- [A later assignee got an old position](bugs/bug-new-later-assignee-old-position.md)
- [The assigning post sent a later private text to a former team member](bugs/bug-new-later-text-to-former-member.md)
- [A lost receipt blocked the messages between the persons of one handheld](bugs/bug-new-local-gap.md)
- [One lost acknowledgement left a stream `queued`](bugs/bug-new-lost-acknowledgement.md)
- [After a lost acknowledgement, a picture stays queued](bugs/bug-new-lost-answer-keeps-picture-queued.md)
- [A lost repeat blocked the repeats of later maydays](bugs/bug-new-lost-repeat.md)
- [A mayday of an earlier run got no repeat behind a recovered message](bugs/bug-new-mayday-behind-recovered-message.md)
- [Posts disagree on a mayday beside a reopened one](bugs/bug-new-mayday-beside-reopened-one.md)
- [A mayday without a fix sent the assignee back to the first position](bugs/bug-new-mayday-without-fix.md)
- [A new post merged two assigned findings](bugs/bug-new-merged-assignments.md)
- [A new post merged two confirmed findings](bugs/bug-new-merged-confirmed-findings.md)
- [A message's request never got an answer on a failing disk](bugs/bug-new-message-request-hangs-on-failing-disk.md)
- [The rescuer page omitted alarms that followed earlier ones](bugs/bug-new-missing-page-alarms.md)
- [Bursts and write buffers misled the measurement of an MJPEG stream's lag](bugs/bug-new-mjpeg-bursts.md)
- [Jitter widens the uncertainty of a timely MJPEG stream](bugs/bug-new-mjpeg-jitter.md)
- [The growing lag of an MJPEG stream misplaced findings](bugs/bug-new-mjpeg-lag.md)
- [A watched video that was moved after an upgrade got a second row](bugs/bug-new-moved-video-after-upgrade.md)
- [A new post shows closed incidents as open](bugs/bug-new-named-rescuer-lacks-closure.md)
- [A named rescuer withheld incidents from a new post](bugs/bug-new-named-rescuer-withholds.md)
- [A new post lost the answer to an open mayday](bugs/bug-new-new-post-loses-answer.md)
- [The next flight's .SRT file misplaced the previous video's survivor](bugs/bug-new-next-flight-subtitles.md)
- [An old cancellation ended a live mayday at a new post](bugs/bug-new-old-cancellation-in-catch-up.md)
- [Loss in one direction took a link to its minimum rate](bugs/bug-new-one-way-loss.md)
- [A radio that receives but cannot send hides an intact second radio](bugs/bug-new-one-way-radio.md)
- [One withdrawn report kept a watched video's late positions from the command post](bugs/bug-new-one-withdrawn-frame.md)
- [An outdated post sent a private text to a former team member](bugs/bug-new-outdated-post-discloses-text.md)
- [An outdated post gave a replacement an ended assignment or an old position](bugs/bug-new-outdated-reassignment.md)
- [An overruled closure hid an open mayday](bugs/bug-new-overruled-closure.md)
- [An assignee lost a mayday that both posts showed as assigned](bugs/bug-new-overruled-first-mayday.md)
- [The pages trusted the cursors of a lost disk](bugs/bug-new-page-after-restore.md)
- [The owner's mayday had the handheld's position although a TAK device was elsewhere](bugs/bug-new-page-mayday-ignores-tak-position.md)
- [Partitions multiplied the copies](bugs/bug-new-partitions-multiply-copies.md)
- [A partner's refusal kept a mayday from being stored or repeated](bugs/bug-new-partner-refusal-blocks-mayday.md)
- [A pause of 6 s slows a delayed link for minutes](bugs/bug-new-pause-wraps-baseline.md)
- [A person who filled a narrow surface was cleared](bugs/bug-new-person-fills-narrow-surface.md)
- [A photo that the handheld could not convert blocked later chat](bugs/bug-new-photo-blocks-later-chat.md)
- [A photo with a trailer or a second band lost its ground position](bugs/bug-new-photo-with-trailer.md)
- [A new or surviving post missed later changes](bugs/bug-new-post-misses-later-actions.md)
- [A marker edit for one rescuer reached a post](bugs/bug-new-private-marker-edit.md)
- [A cancellation that waited in a browser ended a later mayday](bugs/bug-new-queued-cancellation-ends-later-mayday.md)
- [A read error removed the evicted findings](bugs/bug-new-read-error-empties-index-pages.md)
- [One read error replaced intact credentials](bugs/bug-new-read-error-replaces-credentials.md)
- [Read errors on a full disk deleted records and the mayday reserve](bugs/bug-new-read-errors-delete-data.md)
- [A rescuer stayed assigned to a reassigned and closed finding](bugs/bug-new-reassigned-withdrawn-sighting.md)
- [An automatic reassignment overruled operators](bugs/bug-new-reassignment-overrules-operator.md)
- [A sender missed the receipt of a message that had moved](bugs/bug-new-receipt-after-hand-over.md)
- [A recovered message read `delivered` while a recipient lacked it](bugs/bug-new-recovered-message-reads-delivered.md)
- [A delivered message read `stored` and then `rejected`](bugs/bug-new-recovered-status.md)
- [Recovery answers held back a new mayday](bugs/bug-new-recovery-delays-mayday.md)
- [One earlier refusal cancelled a mayday's late repeat](bugs/bug-new-refusal-cancels-late-repeat.md)
- [One refusing neighbor slowed the repair to an intact one](bugs/bug-new-refusing-neighbor-slows-repair.md)
- [A file that was removed from a full disk was lost](bugs/bug-new-removed-file-on-full-disk.md)
- [A renamed interface kept the radio's address](bugs/bug-new-renamed-interface-keeps-address.md)
- [A new post merged a reopened incident with a later one](bugs/bug-new-reopened-incident-merged.md)
- [An incident no longer had `repeated_at`](bugs/bug-new-repeated-at.md)
- [A replaced assignee never got the assignment](bugs/bug-new-replaced-assignee.md)
- [Nobody updated an assignee after a post's replacement](bugs/bug-new-replacement-post-updates.md)
- [The copy of a survivor report had no pictures](bugs/bug-new-report-copy-pictures.md)
- [A rescuer missed a later mayday, a stop notice or a likely finding](bugs/bug-new-rescuer-alerts.md)
- [A dismissed image hid another person](bugs/bug-new-dismissed-image-hides-person.md)
- [A reversed team move kept the other team's readers](bugs/bug-new-reversed-move-keeps-readers.md)
- [`resend` reopened an urgent text, and duplicated a mayday](bugs/bug-new-resend-reopens-text.md)
- [A resent urgent text stayed open on a rescuer's replacement](bugs/bug-new-resent-text-stays-open.md)
- [A restart cancelled the late repeat of a mayday](bugs/bug-new-restart-cancels-late-repeat.md)
- [Restarts without free inodes used up the mayday reserve](bugs/bug-new-restarts-use-the-reserve.md)
- [A restore makes a revoked phone's token valid again](bugs/bug-new-restore-revives-a-phone.md)
- [A resumed submit splits its batch if its first file differs](bugs/bug-new-resumed-submit.md)
- [The first key on a new page of the review grid did nothing](bugs/bug-new-review-page-scroll.md)
- [Revoking a destroyed post deleted a stored picture that nobody had](bugs/bug-new-revoked-post-releases-picture.md)
- [A delay that only TIMESYNC showed kept a stale direction](bugs/bug-new-round-trip-keeps-direction.md)
- [Slow round trips removed the positions of timely telemetry](bugs/bug-new-round-trip-removes-positions.md)
- [Scanning one card on two handhelds raised a finding's probability](bugs/bug-new-same-card-on-two-handhelds.md)
- [A new post lacked the searched ground](bugs/bug-new-searched-ground-lost.md)
- [A second post sent the assignee back to the first position](bugs/bug-new-second-post-old-position.md)
- [The second revocation of an assigned phone was silent](bugs/bug-new-second-revocation-of-phone.md)
- [The uploads of two tabs blocked maydays](bugs/bug-new-second-tab-blocks-mayday.md)
- [A message that timed out was taken for unsent](bugs/bug-new-send-timeout.md)
- [Restarts of a sender delayed and reordered its stored messages](bugs/bug-new-serial-stream-checks.md)
- [A pause of all nodes ended their links](bugs/bug-new-shared-pause-expires-links.md)
- [An .SRT file that ended early lost against that of another flight](bugs/bug-new-short-subtitles.md)
- [The author of an abandoned message was not told](bugs/bug-new-silent-abandonment.md)
- [The end of a relay of the gimbal removed all later ground positions](bugs/bug-new-silent-gimbal-relay.md)
- [A clock slew hid a congestion](bugs/bug-new-slew-hides-congestion.md)
- [After a restore with a slow clock, a saved cursor hid a mayday](bugs/bug-new-slow-clock-hides-inbox-entries.md)
- [A gimbal that reported once a second misplaced survivors](bugs/bug-new-sparse-gimbal-reports.md)
- [A catch-up closed a reopened mayday](bugs/bug-new-stale-closure.md)
- [A stale directory delayed urgent texts after a partition](bugs/bug-new-stale-directory.md)
- [A new video took the positions of an older flight's .SRT file](bugs/bug-new-stale-subtitles.md)
- [A repair tried neighbors with stalled disks in turn](bugs/bug-new-stalled-neighbors.md)
- [All-hands messages starved a handheld's stream checks](bugs/bug-new-starved-stream-check.md)
- [A message showed as stored while its predecessor showed as queued](bugs/bug-new-status-order.md)
- [`submit --watch` took the next flight's .SRT file during a scan](bugs/bug-new-subtitles-replaced-during-scan.md)
- [A hot roof elsewhere in a frame hid a faint person](bugs/bug-new-surface-takes-contrast.md)
- [TAK confirmed a cancellation that it never sent](bugs/bug-new-tak-cancellation-not-sent.md)
- [Further faults of the TAK gateway](bugs/bug-new-tak-gateway.md)
- [The TAK gateway moved a mayday to a wrong position](bugs/bug-new-tak-moves-mayday.md)
- [A team's answer omitted the outsider who had asked](bugs/bug-new-team-answer-misses-guest.md)
- [A new team member waited for the assigning post](bugs/bug-new-team-member-waits.md)
- [The throttle undercut its guaranteed rate on a slow mesh](bugs/bug-new-throttle-on-slow-mesh.md)
- [New traffic starves the repair of acknowledged items](bugs/bug-new-traffic-starves-repair.md)
- [Two cards at one mount point shared a batch](bugs/bug-new-two-cards-share-a-batch.md)
- [Old and new devices form two networks in an upgrade](bugs/bug-new-two-networks-in-an-upgrade.md)
- [A primary stayed dormant after a restart](bugs/bug-new-dormant-primary.md)
- [Two posts overwrote each other's updates](bugs/bug-new-two-responsible-posts.md)
- [An incident for two teams reached the post](bugs/bug-new-two-team-incident-reaches-post.md)
- [A full inbox deleted the messages of a phone that was not paired](bugs/bug-new-unpaired-phone-message-deleted.md)
- [Two cases gave no notice about an unpaired phone](bugs/bug-new-unpaired-phone-without-notice.md)
- [N closed a survivor whose crop was never shown](bugs/bug-new-unseen-crops.md)
- [A handheld's unset clock locked its phones out](bugs/bug-new-unset-clock-locks-out-phones.md)
- [A handheld adopted a group key that was wrapped for another device](bugs/bug-new-unverified-group-key.md)
- [An update that overtook its maydays kept a closed one open](bugs/bug-new-update-overrules-closure.md)
- [The upgrade sent a mayday's private text to every handheld](bugs/bug-new-upgrade-loses-channels.md)
- [A post that was upgraded from b029730 during a scan lost its own findings](bugs/bug-new-upgrade-loses-own-finding.md)
- [A transient read error deleted an uploaded video](bugs/bug-new-upload-read-error.md)
- [A video upload failed because the store removed a file](bugs/bug-new-upload-syncs-the-store.md)
- [An urgent message was marked read off the screen](bugs/bug-new-urgent-message-read-off-screen.md)
- [An urgent photo raised no alarm at the console](bugs/bug-new-urgent-photo-raises-no-alarm.md)
- [A second urgent photo joined the incident of the first](bugs/bug-new-urgent-photos-merge.md)
- [Urgent texts kept ordinary messages off a ferry](bugs/bug-new-urgent-texts-fill-ferry.md)
- [Other people's urgent texts used up a full disk's reserve for maydays](bugs/bug-new-urgent-texts-use-the-reserve.md)
- [A video's copy without subtitles took the original's positions](bugs/bug-new-video-copy-without-subtitles.md)
- [Waiting jobs starved messages, and a split pair never finished its job](bugs/bug-new-waiting-jobs-and-split-pairs.md)
- [Uploads over weak links make a drone refuse a good link's jobs](bugs/bug-new-weak-uploaders.md)
- [A withdrawn false alarm muted a person 7 m from it](bugs/bug-new-withdrawal-mutes-nearby-person.md)
- [A withdrawn false alarm kept another person from being reported](bugs/bug-new-withdrawal-mutes-other-person.md)
- [A withdrawn sighting kept a closed finding open](bugs/bug-new-withdrawn-sighting-stays-assigned.md)
- [Zeroed sectors beside silent audio gave "nobody found"](bugs/bug-new-zeros-beside-silence.md)
- [An enrollment could issue an ID that stopped messages to all hands](bugs/bug-enrollment-beyond-highest-id.md)
- [Without GPS, drones that stayed got copies for a ferry](bugs/bug-ferry-copies-without-gps.md)
- [A TAK device that connected late missed a request or a withdrawal](bugs/bug-new-late-tak-device.md)
- [A running store lost its records when its files were replaced or its directory was removed](bugs/bug-new-replaced-store-files.md)
- [A part of the key table made maydays unreadable](bugs/bug-partial-key-table.md)
- [A mayday to a team was refused after a member's revocation](bugs/bug-revocation-refuses-team-mayday.md)
- [A scan's time slice could end before the scan ran](bugs/bug-time-slice-without-progress.md)
- [A message that could not be opened hid its sender's later ones without a limit](bugs/bug-unreadable-predecessor.md)
- [`scan` never opened a second stream](bugs/bug-video-arguments-after-a-stream.md)
- [A confirmed upload was dropped, rewritten or scanned in part](bugs/bug-video-confirmed-upload-lost.md)
- [A video's display rotation misplaced people](bugs/bug-video-display-rotation.md)
- [A video's picture that did not show the ground was scanned as if it did](bugs/bug-video-picture-without-ground.md)
- [A stalled decoder stopped a camera's videos without a fault](bugs/bug-video-stalled-decoder.md)
- [A zoom misplaced a person beyond the uncertainty](bugs/bug-video-zoom-before-its-report.md)
- [The detection of impaired frames harmed two ordinary cases](bugs/bug-video-regressions.md)
- [A preemption at the start looked like a suspend](bugs/bug-false-suspend-at-start.md)
- [Two tests failed now and then, and the product was right](bugs/bug-new-tests-that-raced.md)
- [Five more tests failed now and then, two of them for faults of the product](flaky-tests.md)
- [A carried mayday that preceded its group key was never shown](bugs/bug-parcel-before-its-key.md)
- [A series of power losses failed a harmless job](bugs/bug-power-losses-use-up-tries.md)
- [The start of a stream's password was printed](bugs/bug-stream-password-with-a-slash.md)
- [Drones of two unversioned builds excluded each other](bugs/bug-unversioned-builds-accuse-each-other.md)
- [616: Damage without a fault, a deleted record that returns, and a forgotten withdrawal](bugs/bug-616-losses-without-a-trace.md)
- [665: TAK and the command line gave a wrong position, recipient or finding](bugs/bug-665-tak-and-cli-answers.md)
- [668: A device misstated its condition](bugs/bug-668-devices-misstate-their-condition.md)
- [674: One recipient filled the drones, and one phone delayed the other persons](bugs/bug-674-shares-of-recipients-and-persons.md)
- [Following the advice for a full subnet isolated the new device](bugs/bug-changed-subnet-isolates-a-device.md)
- [The packaged service could not use another `data_directory`](bugs/bug-service-cannot-write-its-data-directory.md)
- [682: Promises were narrowed, and the documents contradicted each other](bugs/bug-682-contradicting-promises.md)
- [A handheld withheld a new group key from its drone for up to 30 s](bugs/bug-overheard-key-is-withheld.md)
- [A recording without three H.264 frames read "no person detected"](bugs/bug-video-dropped-frames-in-a-file.md)
- [Leads that could hide a person from a camera](bugs/bug-camera-leads.md)
- [A new person's callsign took the address of a revoked handheld](bugs/bug-callsign-takes-a-revoked-id.md)
- [With the default settings, a frozen stream cleared ground](bugs/bug-frozen-stream-with-an-unknown-delay.md)
- [Large closures hid a new mayday from the console](bugs/bug-closures-hide-a-mayday.md)
- [A phone that was paired again had no alert for its mayday](bugs/bug-paired-again-phone-lacks-its-mayday.md)
- [With `access_peers`, an enrolled handheld never found a gateway](bugs/bug-enrolled-handheld-misses-a-listed-gateway.md)
- [A restored mission directory gives a spare's ID to another device](bugs/bug-restored-directory-reuses-an-id.md)
- [A repaired copy cleared a job's `late` flag](bugs/bug-repaired-copy-clears-late.md)
- [The upgrade step for files without a height accepted doubted scans](bugs/bug-doubted-scan-keeps-resolution-warning.md)
- [An inconclusive external scan marked its ground as searched](bugs/bug-inconclusive-external-scan-clears-ground.md)
- [`submit` cleared a video although a frame was corrected during its scan](bugs/bug-correction-during-a-video.md)
- [An extrapolated position lacked its age in the uncertainty](bugs/bug-extrapolated-position.md)
- [`send` gave up a mayday in a link outage, and its delayed cancellation ended a later one](bugs/bug-mayday-command-in-an-outage.md)
- [A video that was stopped after a restart omitted the person whom it had reported](bugs/bug-stopped-video-omits-person.md)
- [The last TAK chat before a restart lost its "delivered" mark](bugs/bug-tak-mark-lost-in-restart.md)
- [TAK never learned that the post had dismissed a finding without a position](bugs/bug-tak-misses-dismissal.md)
- [`--watch` exited with 0 beside an unscanned file, and repeated a corrected row](bugs/bug-watch-exit-and-corrections.md)
- [After a restore, a withdrawal and a repeated scan did not meet](bugs/bug-withdrawal-across-a-restore.md)
- [A camera's doubted images stayed unscanned without a fault](bugs/bug-camera-doubted-images.md)
- [A small flow window stayed small on a narrow mesh](bugs/bug-small-window-starves-on-a-narrow-mesh.md)
- [Bug 681: tests and checkers had been weakened until they passed](bugs/bug-681-weakened-tests.md)
- [Four unexplained results of an independent test of the core](bugs/bug-leads-of-the-core-test.md)
- [A CASEVAC request had no alarm, pin or banner](bugs/bug-new-casevac-without-alarm.md)
- [TAK's repetition of a moved marker undid a later text](bugs/bug-rounded-repetition-undoes-a-text.md)
- [An edit of a marker's text gave a private position to all hands](bugs/bug-text-edit-spreads-a-position.md)
- [Three independent tests at d6548b79](independent-tests-at-d6548b79.md)
