# Leads that could hide a person from a camera

An independent test of the clients and connectors noted them. Each test below failed before its fix.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A blank or visible-light stream showed no fault | Its jobs succeed | The stream classifies a frame every 2 s at most, by the detector's rule, and raises `camera` after 20 s of unusable ones at a height of 5 m or more | `TestStreamWithoutAThermalPictureIsAFaultInFlight` |
| A video was done without positions after a read error in its subtitle track | Only a signal counted, and ffmpeg exits with 0 after a failed read | A failure or a logged read error is a gap over the whole video, so the camera reads it again | `TestPositionsThatAReadErrorHidAreSubmittedLater` |
| The images of a survey's last line waited | Any straight leg to the take-off began the hand-over | A leg that runs 2 to 200 m beside an earlier parallel one is no return leg | `TestHandOverStartsWithTheReturnLeg` |

## Options

- The auditor of the jobs could count their verdicts, but equal frames share one job, so it would not see a stream that turns black a second time.
- ffmpeg's `-xerror` would give an exit status, but also asks it to stop at any damaged cue. The test imitates the read error with a wrapper, and not with a failing disk.
- A tighter distance to the take-off would still flag a survey that starts there, and would drop the early hand-over of missions that were drawn by hand.

## Cost

A stream in flight decodes one more JPEG every 2 s, and each selected one while they are unusable. A check took 7.4 ms on one core of a loaded host. A return leg beside an outbound leg hands over only at the return item.

## Damaged frames

The decoder fills lost parts from earlier pictures, so a person moved with the camera, and became a second one 15 to 19 m away with an uncertainty of 6 m. A damaged frame of a file now adds the distance that the view has moved
since the last whole picture. `TestUncertaintyCoversAPersonWhomADamagedFrameRepeats` failed without that.

Six damaged copies of a clip with one person gave 1, 1, 4, 3, 1 and 3 people before, and 1, 1, 3, 2, 1 and 2 after (one run each). The rest are further detections within one frame, which may be real people, so nothing merges them.
Dropping the detections of damaged frames would hide a person whom only those show.

## Open

- A stream's damaged frames keep their uncertainty. A stream counts as damaged after one late timestamp, and without key frames for good, so the distance would grow without a bound around right positions.
- A track shows its most confident sighting, which may be a damaged frame's vague one although a whole frame has the person too.
- Without a height from an autopilot, an unusable stream raises no fault. Nor does a directory of unusable photos, because a camera with two sensors writes visible-light ones too.
