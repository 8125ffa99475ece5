# Two hours of peak load per drone on 36 drones. Each drone lands about every 25 minutes and is away for two minutes,
# so 33 are in the air, at the reference density.
extends: ../peak.yaml
duration_s: 7200
area: {width_m: 5600, height_m: 5600}
command_post: {at: [1400, 1900]}
drones:
  - {name: fleet, count: 36, pattern: patrol, speed_mps: [12, 22], deviate_fraction: 0.1}
handhelds:
  - {name: teams, count: 330, placement: {kind: clustered, clusters: 33, radius_m: 100}, walk_mps: 0.8}
  - {name: searchers, count: 200, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: cameras, count: 6, placement: {kind: uniform}, walk_mps: 1.2, job_weight: 10}
  - {name: staff, count: 11, placement: {kind: point, at: [1400, 1900], radius_m: 80}, walk_mps: 0.2, job_weight: 0, message_weight: 8}
jobs:
  phases: [{from_s: 0, per_s: 66}]
messages:
  phases: [{from_s: 0, per_s: 1100}]
radio:
  drone: {correlation_time_s: 13}
events:
  - {at_s: 10, every_s: 126, kind: drain, drone: {random: 1}, label: first}
  - {at_s: 130, every_s: 126, kind: restart, drone: first, disk: same}
  - {at_s: 52, every_s: 126, kind: drain, drone: {random: 1}, label: second}
  - {at_s: 172, every_s: 126, kind: restart, drone: second, disk: same}
  - {at_s: 94, every_s: 126, kind: drain, drone: {random: 1}, label: third}
  - {at_s: 214, every_s: 126, kind: restart, drone: third, disk: same}
