# Versions

**Problem.** Every release raised the link's packet version, and devices ignore other versions. During an upgrade, old and new devices formed
[two networks](bugs/bug-new-two-networks-in-an-upgrade.md), which even a mayday did not cross.

## What to freeze

The plan was "the link header, the route header, maydays and plain texts". Following one mayday through the code showed that this is nearly the whole network: a
link needs the handshake and beacons, a path needs updates and the directory, `stored` needs custody, deletion needs receipts and marks, and the group key needs bulletins and
set reconciliation. So the rule is the other way round: everything is frozen, except six protocols that no mayday needs. A drone's load is frozen although only jobs use it,
because it travels in beacons and has no code of its own.

| Option | Cost | Why not |
|---|---|---|
| A minimal second network for maydays, such as a signed flood | A second stack that runs only during upgrades | No custody, order or receipts, so P3 would not hold exactly when devices restart one after the other |
| A version byte in each datagram | 1 byte on every hop, and relays learn nothing from it | The protocol byte has 111 unused values |
| Each pair negotiates its formats | A table of peers' versions on every node, and a round trip before the first datagram | Floods and copies have no single peer, and a copy outlives its first two holders |
| **A code for each format, selected by the mission's version** | No byte; one table lookup for each datagram | Chosen |

A node reads every format that it has, whatever the mission's version. The bulletin therefore needs no common switching time, and lowering the version is as safe as raising it.
That is why the bulletin has a revision: the first design only took the maximum, and one mistyped number would have stopped all scans for the rest of the mission.

## Pinning the formats

Recorded bytes cover the encoders that are functions of a struct. About 40 datagrams are encoded amid a protocol's state, where a recording would also pin timing, and would be recorded again at every change of a timer.
A further test therefore lists from the source, with `go/types`, each function's reads and writes and each constant of a field. Its cost is that a rename must edit a line.
In the half hour between a trial recording and the freeze, these tests caught two changes of formats by unrelated commits: a new flag in an offer, and a reordered load.

## What the audit of unknown input found

| Input | Before | Now |
|---|---|---|
| A bulletin of an unknown kind | It was an error that discarded the rest of its batch, and the neighbor sent the same batch for ever. A later release's bulletin could have blocked a revocation | Stored and passed on |
| An offer of custody with an unknown protocol | The rest of the datagram was discarded, with the records of other items, and the sender got no answer | Refused; the other records count |
| An authentic parcel with an unreadable message | The drone released it, so its carrier deleted it | No answer |
| An envelope with an unknown flag | The flag was dropped and the fields were read as if it were absent | Malformed |

## Outdated devices

An outdated node cannot know which formats have changed, so it keeps sending its own, which later programs read. It only stops what would hold resources on others: new jobs and pictures.

Two first ideas were wrong:

- *An outdated drone refuses all copies of jobs.* An acknowledged job whose only neighbors are outdated would then keep one copy. It now refuses only new ones. As a standby it cannot read the
  lease, so it may run the job too, and fencing decides.
- *An outdated drone advertises that it refuses work, so that Wi-Fi handhelds leave it.* That penalty equals the one for a drone on an island, so a handheld could have preferred a drone that
  cannot deliver its mayday. Scans are worth less than that.

## A bulletin at the peak load

The first test at full size, on `wifi.yaml` for 12 s with seed 4801 and a raise after 1 s, collapsed the mesh. My guesses were the survey and the later formats. Separate runs showed that any bulletin did it,
even one that changed nothing: each node compared its set with every neighbor at once, three times for each handheld, all in the urgent class. The mesh had not recovered 10 s later.

A node now sends a few new bulletins unasked to the neighbors that had all earlier ones, between drones only over flood links. The confirming comparisons follow at random times within 30 s, or 2 s on a flood link.

| Run | Packets of comparisons in the first second | Nodes that have it by then | Jobs on time | Messages delivered within the run, of 59,676 | Urgent p99 |
|---|---|---|---|---|---|
| Only a survey | 588, of other protocols | | 97.96% | 49,527 | 935 ms |
| A bulletin, before | 13,891 | 2,570 | 82.69% | 23,058 | 1,395 ms |
| A bulletin, announced | 647 | 2,650 | 98.06% | 46,229 | 427 ms |
| A raise to the later formats, announced | 622 | 2,649 | 97.96% | 44,842 | 395 ms |

These runs are of commit 80cb46eb, on which that load exceeded the mesh's capacity for messages anyway. New group keys still took the old path then.

| Run on e68606aa | Jobs on time | Messages delivered within the run | Mayday to all hands, p99 |
|---|---|---|---|
| No bulletin | 98.27% | 45,515 | 120 ms |
| A raise while every tenth drone and handheld is outdated | 82.61%. Of 3,766 jobs, 341 were refused as `outdated` and 292 with `upload_timeout`, against 20 without the raise | 48,648 | 128 ms |
| The revocation of a handheld | 32.85% | 10,040 | 433 ms |

The last row was older than this work, and is [solved by broadcasts](key-broadcast.md): the whole key table of 48 KB goes to each of 2,500 handhelds, which was 13.6 MB/s on the access channels.

## The survey

A handheld asks each member end to end, 50 a second. Versions in beacons or registrations would cost bytes all the time for a question that is asked once for each release, and would need a table on each drone.
A device that is switched off cannot be known either way, so `versions set` refuses until the operator allows silent devices. That flag is separate from the one for devices that are known to be too old,
because a large mission always has silent ones.

## Trials

`simulate --upgrade --seed 481000` passed 400 seeds at ada28941, and 199 of 200 with `--wifi`. The failure was [an older bug of custody](bugs/bug-new-dormant-primary.md), which the trial's further restarts reached.
