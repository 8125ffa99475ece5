# A finding travels ahead of its pictures

## Problem

A survivor report was one message of 16 KB on average, with its crops in base64, sent to each team mate and to the command post.
At 300 reports a second that is 38 Mbit/s into a 20 Mbit/s radio. Findings took 76 s at p99 on `reports.yaml`, and 53 s on
`corridor.yaml`. No figure showed it, because no reference scenario had reports.

The bound at the post: summaries need 2.4 Mbit/s, thumbnails 8 and crops 29. The first two fit. All crops never can, so the design
must choose which ones travel.

## Design

The summary is an ordinary message. Pictures are content-addressed attachments in custody, which their holder announces and the
recipient requests by priority.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What names an attachment | The digest of its ciphertext, with the key beside it in the summary | An ID derived from the job would let the summary leave a few milliseconds earlier, but it needs a signature, and dangles if the pictures are never made |
| How a recipient finds it | Acknowledged announcements | Naming the drones in the summary makes it wait for custody, and repairs move the copies |
| Space on drones | A capacity of its own | In the shared quota, a backlog of crops for the post would refuse the messages to it |
| A full recipient | It deletes its oldest pictures | Refusing would keep every new picture out for the rest of the mission |
| Team mates | They fetch what they look at | Nine more unicasts a report |

## Pushing against fetching

Simulator, one seed, p99 in ms, pictures still in the message class. *Flood* is `variants/third.yaml` for 10 s with 300 reported
jobs of 130 KB and 800 messages a second. The switch is `tuning.attachment.delivery`.

| Flood | Finding | Thumbnail | Opened crops | Job | Other messages |
|---|---|---|---|---|---|
| No reports | | | | 227 | 141 |
| `push` | 12,360 | 17,768 | 22,370 | 656 | 2,893 |
| `push_thumbnails` | 1,621 | 2,095 | 2,697 | 259 | 174 |
| Announce and fetch all (default) | 508 | 782 | 614 | 238 | 144 |
| `on_demand` | 386 | 483 | 359 | 232 | 143 |

| `corridor.yaml` | Finding | Thumbnail | Opened crops | All crops |
|---|---|---|---|---|
| `push` | 731 | 735 | 541 | 1,214 |
| `push_thumbnails` | 641 | 651 | 516 | 3,310 |
| Default | 735 | 1,134 | 510 | 2,817 |
| `on_demand` | 626 | 1,044 | 472 | never |

Pushing saves one round trip on an idle path, and collapses at the bottleneck. Fetching on demand is the fastest, but leaves every
crop on drones that land, and in quotas that fill. The background class then gave the default nearly the same figures.

## What each change gained alone

| Change | Without | With |
|---|---|---|
| Not using the bulk class (flood, thumbnail p99) | 5,331 | 814 |
| The background class in place of the message class (flood; finding, thumbnail, opened) | 442, 953, 557 | 389, 621, 357 |
| Streaming opened crops through `transfer` (corridor, opened p99) | 1,000 | 510 |
| Pacing to 60% of the radio, in the message class (flood; finding, opened) | 703, 4,385 | 364, 419 |
| Pacing, in the background class (flood; thumbnail, opened, all crops) | 1,730, 538, 24,196 | 621, 357, 32,056 |

## Wrong guesses

- The bulk class looked right for pictures. Its flows wait for grants behind uploads, so 3 KB answers took 100 to 400 ms and the post got 7 Mbit/s.
- The first window held the *median* queueing delay at its target, with a baseline for each holder. It passed in the simulator. On
  1,000 real drones, busy relays made most samples late, it stayed shut, and thumbnails took 30 s. A queue of its own delays every
  answer, so it now shrinks only when four in five are late. That needs the pacing above.
- The input cache evicts by submission order, so a job that finished late lost its image before its crops were cut. About 1% of the
  corridor's reports had no pictures in the simulator, whose cache is small. The new thumbnail percentile showed it.
- Postponing all previews under lag lost a blocked report's pictures in a restart. Only jobs with a deadline postpone theirs now.

## Results

Seeds 9101 to 9103, full length, p99 in ms. `bench` ran on one 32-core AMD EPYC.

| | Finding | Thumbnail | Opened crops | Jobs on time | Other messages |
|---|---|---|---|---|---|
| `corridor.yaml`, simulator, worst | 713 | 1,198 | 528 | 100% | 189 |
| `corridor.yaml`, `bench`, worst | 714 | 1,710 | 456 | 100% | 198 |
| `reports.yaml`, simulator, worst | 671 | 2,759 | 547 | 99.92% | 176 |
| `reports.yaml`, `bench`, 9102 | 736 | 1,882 | 539 | 99.90% | 181 |
| The same, 9103 | 1,278 | 2,114 | 760 | 99.30% | 196 |
| The same, 9101; breaks P5 | infinite | infinite | 623 | 87.20% | 417 |

On one host `reports.yaml` needs 25 to 29 cores, and jobs are refused for lag. Previews were 29% of the handhelds' profile and
crops 20%. The postponement of previews came after these runs, and its gain is not measured.

On a corridor with 2 Mbit/s mesh links, which the pictures overload, other messages have a p99 of 241 ms without reports, 397 with
summaries and custody only, and 483 with fetching. Opening five findings a second raises it to 793, and job p99 from 148 to 244.

## Fault trials

The random trials require two copies of each stored attachment, and its arrival at the post. Of 1,500 seeds, none fails on an
attachment. Answering `stored` before the partner's sync fails 7, and a partner that never takes over the announcements about 100.

## Tests that changed

`TestPhotoIsScaledToFit` required the body to fill most of the message limit. It now requires that of the attachment and of the
thumbnail. The tests of reports decode every crop from the attachment, where they decoded the first inline one.

`bench` used to time a refusal by the load generator's own timer, which could not fail. It now blocks in `SubmitJob` and `AwaitJob`
as the HTTP handler does. The simulator has no goroutines, and keeps the timer as a model.
