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

A stream in flight decodes one more JPEG every 2 s, and each selected one while they are unusable. That was not timed. A return leg beside an outbound leg hands over only at the return item.

## Open

- Without a height from an autopilot, an unusable stream raises no fault. Nor does a directory of unusable photos, because a camera with two sensors writes visible-light ones too.
