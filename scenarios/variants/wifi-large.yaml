# 1,000 drones on three radios: the jobs and radios of wifi.yaml with the area, nodes and recipients of large.yaml.
# Each drone has two thirds of the peak load, which 150 drones carry within all limits.
extends: ../wifi.yaml
duration_s: 20
area: {width_m: 31000, height_m: 31000}
command_post: {at: [12000, 14000]}
drones:
  - {name: fleet, count: 1000, pattern: patrol, speed_mps: [12, 22], deviate_fraction: 0.1}
handhelds:
  - {name: teams, count: 10000, placement: {kind: clustered, clusters: 1000, radius_m: 100}, walk_mps: 0.8}
  - {name: searchers, count: 6435, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: cameras, count: 165, placement: {kind: uniform}, walk_mps: 1.2, job_weight: 10}
  - {name: staff, count: 100, placement: {kind: point, at: [12000, 14000], radius_m: 120}, walk_mps: 0.2, job_weight: 0, message_weight: 8}
jobs:
  phases: [{from_s: 0, per_s: 1333}]
messages:
  recipients: {team: 0.6, nearby: 0.25, anywhere: 0.12, command_post: 0.03}
  zipf_exponent: 0.8
  phases: [{from_s: 0, per_s: 22000}]
