# Reading the docs back without the code

The docs had been shortened to a word count, and had lost subjects, units and definitions. Their authors could not see that, because they knew
what each sentence meant. A model that had not seen the code therefore read each page and tried to explain it back. Where it could not, it
rewrote the passage, and consulted the code where the meaning was in doubt. This is one model's reading; no operator has tried the result.

## What could not be understood

| Page | Passage | What it meant |
|---|---|---|
| scenarios | "Solves for the correlation time within 5%, or warns" | The testbed chooses the fading's correlation time so that links have the given mean lifetime. Fading was introduced only below the table |
| scenarios | "Allows lossless coding, on the job's clock" | Compression time counts toward the job's latency |
| scenarios | "That share of mesh links breaks, and of dead pairs within 1.2 × range comes up" | A storm also links that share of the unlinked pairs |
| scenarios | "A drone's whole mesh; one handheld", under the heading "(mesh, access)" | Two keys shared a row, and each exists for only one kind of link |
| simulator | "stalls it until a core has served that" | A process does nothing else until a simulated core has spent its cost |
| simulator | "A job is a paced checksum" | A job computes a checksum and takes the time of a scan |
| testbed | "holds its slot until 0.2 s × size / 400 KB / `compute_factor`" | The drone counts as busy for that long. The reason, that one host lacks a processor per drone, was missing |
| testbed | "Last placements with a link that faded" | It is a share of jobs, judged by the drones last chosen for each |
| job-kinds | "Admission multiplies pixels by the 85th-percentile rate" | The "rate" is a time per pixel, so the 85th percentile is the slow end and not the fast one |
| job-kinds | "stopped by a signal", and "a stopped job" on the next line | One word stood for a suspended process and for a cancelled execution |
| flight-data | "In rotation. Each drone starts at its station at a random time" | Flights are reused in turn, and the time is an offset into the flight. "Station" was defined on another page |
| scans | "The result's is the camera's." "A file is never cleared on a part of it." | The top-level `position` is the camera's, and `nobody_found` needs the whole file |
| api | "repeats a job without a result, once"; "idle ones yield" | Each job can be retried once, and idle connections are closed for new ones |
| guarantees | Requester, ledger, item, repair and tombstone | None was defined on the page |
| messages | "Its shared messages get the same, or half of it if the direct ones have taken theirs" | The outbox's limits for one absent recipient |

Four habits caused most of these: a table cell that continues its heading instead of having a subject, two keys in one row with their meanings joined by a
semicolon, a mechanism without its purpose, and a term from the code that the page never defines. Pages that began with the idea needed few changes, however much detail followed.

## Following the docs literally

A script compared every link, anchor, flag, key, path and test name in the docs with the source. It shows only that a name exists, not that its default is right.

| Trial | Result |
|---|---|
| The README's commands in a fresh clone | They worked |
| The deployment page with the unpacked amd64 package, on six devices in network namespaces, with fixed positions instead of an autopilot and gpsd | The export, the installer on an image, the start and every change of a running mission worked. After `move`, `enroll --devices` refuses the old list, which the page did not say |
| The camera and findings pages on that mission, without an autopilot | A copied image was scanned once, and the command post had its report and crops after the drone was killed. The page lacked the profile that `status` needs under systemd |
| An upgrade of a running b029730 mission of four drones and three handhelds on loopback, in the changelog's order | Five accepted jobs succeeded, and an idempotency key kept its result. A recipient that was off throughout got its 11 waiting messages once and in order, and the mayday stayed open. The page said to wait until an upgraded drone has neighbors, which the first one cannot have |

Not tried: `dpkg -i`, the systemd service, the 802.11s recipe, an autopilot and a phone.
