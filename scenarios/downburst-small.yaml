# A sixth of downburst.yaml at the same density, for real processes on one host.
extends: downburst.yaml
area: {width_m: 4900, height_m: 4900}
command_post: {at: [1200, 1600]}
drones:
  - {name: fleet, count: 25, pattern: patrol, speed_mps: [12, 22], deviate_fraction: 0.1}
handhelds:
  - {name: teams, count: 250, placement: {kind: clustered, clusters: 25, radius_m: 100}, walk_mps: 0.8}
  - {name: searchers, count: 121, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: lost, count: 17, placement: {kind: point, at: [3300, 3300], radius_m: 820}, walk_mps: 0.8, job_weight: 0, message_weight: 3}
  - {name: basement, count: 21, placement: {kind: uniform}, job_weight: 0, message_weight: 0}
  - {name: staff, count: 8, placement: {kind: point, at: [1200, 1600], radius_m: 80}, walk_mps: 0.2, job_weight: 0, message_weight: 8}
jobs:
  phases: [{from_s: 0, per_s: 50}]
messages:
  phases: [{from_s: 1, to_s: 8, per_s: 500}]
events:
  - {at_s: 0, kind: handhelds_offline, group: basement, for_s: 20}
  - {at_s: 11.5, kind: kill, drone: {nearest_to: [3300, 3300], count: 3}, label: destroyed}
  - {at_s: 11.5, kind: kill_handhelds, group: lost}
  - {at_s: 15, kind: restart, drone: destroyed, disk: empty}
