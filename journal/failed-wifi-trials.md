# Causes of the failed fault trials on Wi-Fi

At d71f26b3, 4 of 1,000 trials fail (`swarmnet simulate --wifi --seed 790000 --seeds 1000`). This entry diagnoses those and
eight earlier failures. None is a loss or a wrong answer. Two causes are livelocks, and the others are delays.
All but seed 770017 use the ladder of 22 drones, mostly with filler traffic that keeps the mesh 80 to 90% busy near its middle.

Each change of a packet shifts the seeds, so each is given with its commit. The method was to replay the seed with
temporary traces, and to let the trial run past its limit.

| Seeds | Commit | Cause | Kind | Open |
|---|---|---|---|---|
| 790392 | d71f26b3 | A half-open link | Livelock: it lasted until the run ended, 520 s later | No |
| 781016 | 62727a3e | An empty receipt overtakes an offer | Livelock that only wastes traffic | Yes |
| 660168, 4552, 4016; 790176 | 34f86a67; d71f26b3 | The flow window stays at its minimum | Delay | [Replaced](flow-control.md) |
| 781008; 4376, 660168 | 62727a3e; d71f26b3 | The upload backoff almost stops | Delay, or refusal | [No](upload-grants.md#an-interval-instead-of-a-backoff) |
| 781008, 790872 | d71f26b3 | The third copy is shown late | Delay | Yes |
| 790136 | d71f26b3 | A ferry's contact is not used | Delay | Yes |
| 770017 | 54b23d09 | A dead partner is detected after 11 s | Delay of a repair | Probably fixed |
| 770072 | 369bbdcf | All-hands entries are deleted late | Delay | Probably fixed |

## A half-open link

On `three_radio`, d18 had its link to d16 up in all 36 samples, 15 s apart, and d16 had it up in none. Routes used the link, so
acknowledged messages for a handheld of the same partition waited up to 140 s, and three copies were never released.
Links of d17 also had datagrams that stayed unacknowledged, until the messages arrived.

d18 received no acknowledgement on the link after its 61st second. Each sample showed a new session, with the segments from
sequence 0 in a lane of the third radio, which was still marked usable from an earlier session. The responder drops the packets of an unconfirmed session on that radio.
One long round trip had raised the lane's
timeout to 2.5 s, after an acknowledgement delay of 0.7 s. Each handshake replaced the session before that, so no probe began, and the link neither
broke nor left the third radio. The first guess, a ferry that needs more crossings, was wrong: 30 further crossings did not end it.

A new session now starts on the mesh radio, and discovers the third radio again. That shifts the runs on three radios: 790392 passes, and so does 790136, whose cause is not known to be the same.

## An empty receipt overtakes an offer

A requester that does not know a job, here after a restore from a backup, answers with an empty receipt. `rememberReceipt` ignores those.
The primary offers a third copy, and then gets the receipt. Its release is in a faster class than the offer, and reaches the distant drone first. That drone
keeps the late offer, finds that the primary has no copy, takes a partner and offers a third copy back. The cycle took about 7 s, and
repeated until the trial ended. The job did not run again. No seed of the 1,000 shows it at d71f26b3, although that code is unchanged.
An untested remedy is to remember an empty receipt for as long as an offer can be under way.

## The flow window stays at its minimum

The window shrinks while the mesh is over 55% busy and a backlog waits, whoever causes that load. It stays at 2 slots, and a
message holds its slot for 2.3 to 3.2 s, so a drone passes less than one message a second. With a longer limit, the backlogs ended 83 s (660168), 107 s (4552), 72 s (4016) and about 80 s (790176)
after the last fault. The two messages of 660168 that took 64 s were simply the last of their sender's backlog.

## The upload backoff almost stops

`transfer.Manager.contend` slows the backoff by the third power of the idle share. With two radios the mesh carries the second copy,
and at 81 to 94% busy a backoff of about 95 ms passes at 20 ms a second. A job of 1 kB is thus refused as overloaded after 1.4 s, although the drone has no other upload.
Jobs with `allow_late` finish at 0.3 a second: the last of 4376 ended 153 s after the faults. The first guess, the job throttle, was wrong: its level was 0.

## The third copy is shown late

In 781008 a message was acknowledged at 41.5 s and had its third copy at 49.3 s, but the sender still showed two at 52.1 s. The status errs on the safe side.
790872 has the same violation, and was not traced. See [third copies on a contended mesh](third-copies-on-wifi.md).

## A ferry's contact is not used

The ferry is in reach for 13 s at a time. In its first contact the custodian began the loading only about 2 s before the end, and the message crossed one round later.
In the contact after the delivery, the ferry got the announcement, but no copy was released; the reason is not known. Two further crossings completed the trial.

## A dead partner is detected after 11 s

On four drones with the `europe` profile, d2 died at 9.7 s. Its partner d3 lost it only at about 20.9 s, and then had a new partner at once. Until then acknowledged messages had one copy.
d8cb0cc4 has since bounded the interval of the pings on a contended mesh. The seed passes with only that change applied, but the run then differs before the crash, so this is no proof.
None of the 1,000 trials has this violation.

## All-hands entries are deleted late

Two entries had reached all recipients at 22 s, and all 22 drones kept them until about 90 to 100 s. Their sender had been restored from a backup.
The inferred cause is the timeout of the collection of receipts, which bb96186a has since bounded to 40 s.
