# Check of the fixes for videos and cameras

An independent test of 779238e3 against 843f9177, with real processes, generated videos, a mock RTSP camera and a mock autopilot. It fixed nothing.

## What broke

All three are regressions of 6d004881, and each passes without its trigger.

1. **A stream is discarded after its RTP sequence numbers step back.** Over TCP, no frame arrives until the timeout of 15 s, and `/healthz` is ok meanwhile. The person was missed, whom 843f9177 found. The ground stays unsearched.
   With `-reorder_queue_size 16` ffmpeg drops the packets as late: alone it decoded 40 of 80 frames with the option, and 80 without. Its warning "dropping old packet" could start a new connection.
2. **A hovering camera reads as frozen when its GPS position drifts.** It takes 2 m at a zoom of 4 or a height of 15 m, or a jump of 6 m for 0.5 s at 60 m. The whole hover becomes a gap.
   A person who then appears has no position in a clip. In a stream that person gave four findings at the aircraft's position, instead of one on the ground.
   `freezeDetector` ignores the error of the position, and stays frozen until the picture changes, for which a person is too small.
3. **One late timestamp stops a stream with intra refresh from clearing ground**, if it was joined at its key frame. A step of 1.6 intervals without any loss left the remaining 11 s inconclusive, with the fault `camera`. The person was found.
   The bug's file lists this as open for a loss. With regular key frames, the step only raises the fault and a gap up to the next one.

The first two are [fixed](bugs/bug-video-regressions.md), and the third is a known issue.

## What held

- Twelve of the finder's scripts on videos and cameras pass, as does its random load with two seeds. In the script of the stalled read, the fault appears, but the second video had no finding yet.
- Clips with the same verdict, gaps and uncertainties on both builds: H.264 with and without B-frames, H.265, MPEG-TS, each frame three times, positions at 1 Hz, and hovers that are still, drift by 1.6 m at 60 m, turn by 5°, or look obliquely.
- Streams without a new gap or fault: plain, with timestamps that jitter by 0.4 intervals, H.265 and intra refresh joined late, and with a field of view from MAVLink. Two false findings of the late H.265 stream are gone.
- An upload with subtitles that 843f9177 confirmed is verified and finished after a kill and an upgrade, with its position.

## Changed tests

- **`TestSidecarIsUsedIfItMatchesOrIsChosen`: accepted.** Its old clip was a still picture under the subtitles of a flight, which is a real freeze, and fails with that gap. The cases and assertions are unchanged.
- **"does not send a phone's old fix as its handheld's position": accepted.** The old form is racy on 843f9177 too: the incident took the phone's fix 0.3 s after the first read (0.4 s now), while the mayday's own fields stayed for 45 s.
  The new form fails if the request is rewritten to carry the old fix. It no longer checks the incident's first position, which `internal/ui/console/incident_test.go` does.
- **The three mutations: accepted.** Each removes the same safeguard as before, and was caught:

  | Mutation | Test |
  |---|---|
  | `receipt-with-duplicate-key` | `TestHandheldWithADuplicateKeyGivesNoReceipt` |
  | `no-urgent-reserve` | `TestFullStoreAcceptsReserveWritesAndArchiveDeletions` |
  | `no-incoming-urgent-reserve` | `TestEachReserveKeepsItsSizeInAnyOrderOfWrites` |

## Open leads

- A late join of H.264 with intra refresh gave a false finding 102 m from the person, on both builds. Its first frames may be incomplete, yet they count as whole.
- Untried: the extraction of a subtitle track reports progress only at its end. A large video on a slow card may exceed the 30 s in every attempt.
- Untried: H.264 whose intra frames are not flagged as key frames, RTSP with B-frames or MJPEG, RTSP over UDP, and footage of real cameras.
