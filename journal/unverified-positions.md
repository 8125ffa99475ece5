# An uncertainty that covers unverified inputs

**Problem.** Survivors lay outside `uncertainty_m` whenever one input was wrong, and nothing said so.

| Case | Error | Uncertainty now |
|---|---|---|
| A gimbal yaw that is 25° off, at 60 m and 30° down | 45 m | 79 m (34 m if the yaws agree) |
| A servo gimbal on an aircraft that leans by 20°, at 100 m | 114 m | 136 m (21 m without the lean) |
| Flight on the second GPS receiver, at 10 m/s | No position | 0 m off, within 71 m, of which 60 m are the two assumed delays |

## One mechanism for directions

| Option | Result |
|---|---|
| Correct the angle: take the aircraft's heading, or add the lean | Wrong for a gimbal that was really turned, as in one of the three real DJI samples with angles (87°), and for every stabilized gimbal that ArduPilot relays |
| A list of the models that cannot pan | It grows with each camera, and the drift was also reported for the Matrice 300, which can |
| Larger fixed errors of yaw and pitch | They cost every position, and still miss half a turn |
| **Keep each other reading of the inputs as a further pose** | The uncertainty reaches each pose's own circle, and searched ground is what all of them show. A pose that misses the ground removes the position |

The price is that a gimbal turned on purpose gets a wide circle. A known error such as a delay is now added to the other errors, and not in quadrature, because it is a bound and no deviation.

## What the sources say

- DJI's Mobile-SDK-Android-V5 issue 536 and Onboard-SDK issue 852 report gimbal yaws that are 25° and over 40° off while the camera faces forward. Subtitles give the heading as `drone_yaw` or in `F.PRY`.
- ArduPilot's `AP_Mount_Servo.cpp` reports the servos' body-frame angles in the version that I read. Pull request 25313 changed that to the target angles, and 27073 discusses flags that claim a lock either way.
  Nothing in the message tells the versions apart, so a gimbal that only the autopilot reports gets both poses unless `gimbal_angles` is set.
- MAVLink defines `delta_yaw` as a second heading, and `failure_flags`. Both were ignored. `delta_yaw` is an extension field, so an exact zero counts as absent.
- `CAMERA_FOV_STATUS` is sent on `MAV_CMD_REQUEST_MESSAGE`, which nothing sent. A message that arrived at 1 Hz was never asked for at a higher rate.

## Delays

Nothing shows a constant delay in a camera, or on a receive-only cable. Each now counts as up to 3 s until `delay_ms` is set or `TIMESYNC` is answered. That is an assumption, which the warning states, and no bound.
Giving no ground position instead would have removed them all under default settings.

An MJPEG link counted as idle until its pauses drifted away from the frames' ends, which hid the lag of its first frames. It now counts as busy from the start. That alone gave a camera that writes
whole blocks a false lag for its first frames, so such pauses count as exact evidence. Reconnecting every few seconds would bound the lag for every camera, but loses frames; I did not try it. Every MJPEG position is marked.

**Size.** No packet type is new. Three duration constants are: the two assumed delays, for "an uncertainty covers each unverified input", and the tolerance of a file's two times. `zoneOffsetStep` also exists in package thermal now.

## Rules for delays and gimbals

- Without answers to `TIMESYNC`, the drone assumes that up to 3 s of delay exist from the start, and takes a slewed or slow clock for a delay.
- If the round trips are slow and the timestamps show no delay, it cannot tell which direction is slow. Half of a round trip then counts toward the limit of 1.5 s, and all of it toward the 5 s and the uncertainty.
- A gimbal and the autopilot's relay of it count as one. A message is requested again if it arrives at a third of the needed rate or less.
- An MJPEG stream has no timestamps, so its lag is bounded only while the bit rate is well below the link's and the frames arrive one at a time.
- The frames that a recording already has when the drone first reads it, and the images of an interval that a clock repeats, have no known time.
