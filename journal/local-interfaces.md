# Local interfaces: service layer, access control and timing

## One way onto the event loop

The protocol code is single-threaded; HTTP, TAK and the load generator are not. `internal/ui/service` moves each call onto the loop.

| Option | Verdict |
|---|---|
| A mutex around each handheld | Rejected without a trial: a slow client could hold up the 2 ms tick of 50 handhelds |
| Wake a waiter, which then asks the loop again | Costs one more tick per outcome |
| The loop evaluates the waiter's condition at each event and hands over the value | Chosen. A 400 KB job takes 2 to 5 ms longer at the Go client than in the ledger |

## Access

A cookie was the obvious way to authenticate `EventSource` and `<img>`. It was rejected because cookies ignore the port, so every
other server on loopback would receive the token. A token in the query reaches logs and history. The page therefore takes the
token from the URL fragment, keeps it in `localStorage` and sends it as a header, and pays with a 30-line event-stream parser.

`http.CrossOriginProtection` does not cover `GET` or DNS rebinding, and the inbox is secret, so the guard is our own.

## Survivor reports, exactly once

The report must survive a crash at any point between submission and the outbox.

| Option | Problem |
|---|---|
| Send from the result's callback | A crash after the commit loses the report |
| At start, send a report for each positive job in the ledger | Reports the benchmark's jobs, and repeats those whose idempotency key has expired |
| A record keyed by job ID, written after `Submit` | The job can be durable while its record is not |
| A record keyed by idempotency key, written before `Submit` to the same ordered log | Chosen. The outbox removes the duplicate by the key `survivor-report/JOB`, and the record is cleared after the outbox has synced |

`TestReportIsSentOnceAcrossRestarts` restarts in each of the three intervals. The thumbnail is a crop around the best detection:
the median person of 12 × 19 pixels would be 3 × 5 pixels in a 160-pixel reduction of the frame.

The preview is encoded after `Submit`, so the upload does not wait for it, but before the response, so the response covers it.
The response takes 16 ms at 400 KB and 630 ms at 16 MB.

## Timing each interface

All runs are against `swarmnet up` on a 32-core machine with a load average of 60 to 125. Old and new alternate, three times each.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| An emergency behind 500 TAK markers | The gateway awaited one 16 ms sync per event | Post up to 256 messages in order, confirm them on another goroutine | 8.10, 8.10, 8.07 s | 1.19, 1.29, 1.28 s |
| `submit --parallel 16` of 60 images: succeeded | A refusal returns at once, so a short overload consumed the whole list | A batch retries after the hint, five times | 14, 13, 15 | 58, 58, 59 |
| Page, file chosen to result (median of 7) | A poll every 400 ms | One long poll per job | 525, 502, 494 ms | 489, 450, 443 ms |

The first guess was that the image path would be the worst gap, because of the preview. It was the smallest: 15 ms on 15.2 s at 16 MB.

60 images of 400 KB take 25.0, 13.0 and 11.4 s with `--parallel` 1, 2 and 4. At 8, without retries, 17 are refused. The radio's floor
is 60 × 0.18 s = 10.8 s, so the default is 4.

These runs precede the compression of inputs ([raw-compression.md](raw-compression.md)). With it, a raw 400 KB job fell from 0.41 to
0.30 s at the Go client, a 16 MB one from 15.2 to 11.3 s, and the batch from 11.4 to 5.3 s (not alternated).

## What the event-stream rules changed

The stream began with `retry: 1000` and a blank line. A blank line dispatches, and dispatching copies the ID buffer, still empty on
a new connection, to the client's last event ID. A break at that point could lose the cursor, so the blank line is gone. A client that
opened with `tail` and had received nothing had no cursor either, hence the `start` event.

## Two simplifications that gained less than expected

`yamlfile` now leaves structs, lists, merge keys, duplicate keys and unknown keys to version 4 of the YAML library. It shrank only from
465 to 408 lines. The library's errors name a line and a Go type but no key, it ignores a missing value, and it reads `010` as 8. A
walk that numbers each node, and a lookup of the field for the message, had to stay.

`testbed/live/inprocess` stays. Its users need real HTTP, the real detector, and hooks that stall a disk or the loop. The launcher's
processes have no such hooks, and the simulator has neither real time nor images. The simulator does now run the service layer.

## Special cases that the manual leaves out

They still hold, but a user has nothing to do about them.

| Case | Behavior |
|---|---|
| The name of a batch | Its directory, the time and a random code. With `--idempotency-key` it has no time, and the code derives from the key and the files' contents. Withdrawing a later batch ends the findings of all its images |
| `submit` without `--parallel` | It adds jobs until one takes 0.4 s, or twice as long as the fastest |
| `--watch` repeats a partial scan of a video | It uses the telemetry file that the scan began with, of which it keeps a copy beside the profile. It also tries again when the video is copied again |
| `--watch` scans a video again | A withdrawn sighting is reported again only if its frame also shows somebody new. One in another frame is new unless it is within 0.5 m of a withdrawn one |
| The server's certificate | It is valid for 400 days around the handheld's date. A date before December 2025 counts as unset, and gives January 2027 to March 2029 |
| A new person takes a used callsign after a lost disk | The phone keeps its token, and it and the owner get an urgent notice. A message that is older than the disk also reveals the reuse. Until then, the new person can read a message for the former one that was sent after the disk's first start, or whose holder or handheld has restarted since |
| A message names a phone that is not paired | It waits even in a full inbox. If it also goes to a group with that handheld, the sender gets the notice, but it does not wait |
| Phones of different teams share a callsign | A handheld that knows of two, also from their messages, requires `PHONE@HANDHELD` |
| A drone's camera | It has no person, so its reports and the responses to them need no acknowledgement |
| A withdrawal's message is lost, or every command post is revoked before it has a report | The handheld sends the withdrawal again. The report is `blocked` until there is a post |
| Previews | A job with a deadline gets none at once on a saturated processor. Other jobs get one after 2 s of idleness. Pictures come from the file while it is among the latest 32 MiB; later, those of a quantized upload can have 128 gray levels |
| A report from format 1 or 2 | It always has its pictures inline |
