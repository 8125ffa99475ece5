# Videos become jobs frame by frame

**Problem.** Search teams mostly record video. `scan` and `submit` skipped a card's videos with exit status 0, and the page refused one for its size.
[docs/video.md](../docs/video.md) has the result and its times.

## Where a video is decoded

| Option | Verdict |
|---|---|
| One job with the whole video | Rejected: an hour has 1.8 GB, which is 12 minutes of a 20 Mbit/s radio for each copy. Its 4,421 selected frames have about 0.35 GB |
| The browser extracts frames | Not built: the phone would have to stay awake for the whole scan, selection and telemetry would exist twice, and programs would get nothing |
| The handheld scans during one long HTTP request | Not built: a locked phone would end the scan, and nobody would be told of the rest |
| The handheld stores the upload and scans in the background | Chosen for the API and the page |
| The command runs ffmpeg itself | Chosen for `submit`: it needs no copy of the file, and can follow a stream that the handheld cannot reach |

The handheld stores no progress. After a restart it decodes from the start, and each frame's idempotency key returns its earlier job. Killed at 0:19 of a minute, it
finished with 77 frames and 77 jobs.

## Cost

One minute of 640 × 512 H.264 at 4 Mbit/s takes 12.5 s of processor time in `scan`. ffmpeg alone needs 6.3 s to decode it, and limiting it to two threads saved nothing. Selection takes
0.7 s and JPEG encoding 0.8 s. Decoding is the floor, so nothing else was optimized. While a handheld process scanned the hour, 20 of 20 ordinary jobs on it succeeded, in 56 to 179 ms.

## One person, one detection

The test video pans over 15 real images with 3 labelled people. Scanned as stills they give 7 detections, and as a video 10, from 18 of 77 frames: four views of the same ground
collect more false alarms than one. A detection that has only one sighting is still kept, since a person under trees may be visible only once.

| Without ground positions | Detections |
|---|---|
| Follow the picture's shift if the correlation is 0.8, as in selection | 12; both clear people are split in two |
| The same from 0.5 | 10; each has one track of four frames |

The wrong guess was that one threshold serves both. A frame is often selected exactly because its correlation has fallen below 0.8.

## Subtitles

The parser was run on the 20 sample files of JuanIrache/DJI_SRT_Parser, and compared with published excerpts from the Mavic 3T and the Matrice 300.
Fifteen files gave their position. Of the others, two are empty, one has no GPS, one has no timing lines and one starts after 15 minutes; each gives a warning.
The Phantom 4 RTK's height and gimbal angles were being ignored, as were dates with one-digit months. Of 42 generated variants of three files, one was misread:
no-break spaces lost the ground position. Not handled: Autel's format, and the radians that an early Mavic Air 2 firmware writes, which has no thermal camera.

## Faults that the first version had

| Fault | Change |
|---|---|
| A file with a second video track could be "nobody found" | The whole duration is a gap |
| Matroska states its duration in a tag, so a missing end had no length | The tag is read |
| The empty frames of a long video replaced the previews of its findings, since there are 2,048 slots | Scans with people have 2,048 more. In the hour, where a quarter of the frames have a detection, 83 of 94 sampled people kept their preview. The reports keep all crops |
| A video in a drone's directory only raised a fault | It is scanned beside the images. Its frames' times are estimates, so the autopilot supplies only the drone's position and never a direction |

Files of nine container layouts were cut in half, and each gave a gap or an error.

## A later review

| Input | Before | Change |
|---|---|---|
| A gray 8K clip of 99 KB, on 32 cores | ffmpeg took 2.4 GB, and the detector then refused every frame as too large | The decoder has the detector's pixel limit and 4 threads: 63 MB, and 419 MB for 4K. It runs at the scans' niceness, as the OOM killer's first choice |
| Two joined recordings of different sizes | ffmpeg scaled the second to the size of the first, without a message | Such frames are still scanned, but count as a gap. A stream's connection ends, so that a drone reconnects with the new size |
| A trimmed clip beside the whole flight's `.SRT` file | Each frame got the position of another time | The file is ignored if it is 5% and 2 s longer. That also costs the correct positions of a clip that was cut only at its end |
| `[latitude: -41,5]` | Read as -41 | A decimal comma is read |
| One cue of 100 MB, or hundreds of subtitle tracks | Parsed again for each sample; one pass over the file for each track (both found by reading) | 4 KiB per cue, a million cues, and the first nine tracks |
| An uploaded subtitle file above 128 MiB | Accepted, and the video was then not scanned | The upload is refused |

A QuickTime file whose media is an alias to another file is decoded by ffmpeg with `enable_drefs`, and is "unreadable" here. Of 45 generated variants of three subtitle formats,
only the three empty files lost their positions.
