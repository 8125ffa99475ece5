# A drone's camera is a handheld inside the drone

## Problem

Thermal images come from drones, but only a handheld could submit a job. A drone that requests a job also holds its ledger, so its
loss would take the outcome along.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Run a requester and a message endpoint under the drone's own ID | Each protocol has one handler for each node, and tests `IsDrone` to tell the two sides apart |
| Make the command post the requester | The finding survives from acceptance on. But holders would cut crops, the ledger would adopt jobs that it never saw, and leases would cross the whole mesh |
| Enroll a second device for each camera | Twice the keys and revocations |
| A handheld in the drone's process, whose certificate derives from the drone's | Chosen. Jobs, messages and attachments are unchanged. Routing needs no record, because the camera's anchor is its drone |

The price is that an accepted job does not survive the drone. The camera therefore acknowledges later: its client sees `pending`
until the report is stored, or the scan has found nobody. A captured drone can also send messages under its camera's name.

## Pose

A fixed camera without a configured pitch gets no ground position. Assuming straight down would put people at a confident, wrong position.

The usual conversion of a quaternion to yaw, pitch and roll divides zero by zero for a camera that looks straight down, which is the
common case. `Rotation.GetAngles` works from the sum and the difference of yaw and roll.

## Measured

Three drone processes and a post on loopback, on a busy 32-core host, with HIT-UAV images. From the copy of a file to its finding in
the post's inbox took 0.18 to 0.30 s (24 findings, median 0.20). 600 files at once took 37 s, with a SIGKILL and a restart of the
camera's drone after 5 s. All 537 findings of the 625 files arrived once, each with its attachment references.
