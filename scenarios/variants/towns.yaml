# 1,000 drones over four dense towns with crowds, thin coverage between them and a distant command post.
# For 15 s the job rate more than doubles, while a storm breaks links and a squadron over one town is lost.
extends: ../peak.yaml
duration_s: 55
area: {width_m: 29000, height_m: 29000}
command_post: {at: [2500, 2500]}
drones:
  - {name: country, count: 660, pattern: orbit, speed_mps: [12, 22], deviate_fraction: 0.1}
  - {name: capital, count: 115, pattern: patrol, speed_mps: [9, 16], region: [17000, 17000, 25000, 25000]}
  - {name: port, count: 85, pattern: patrol, speed_mps: [9, 16], region: [18500, 3500, 25500, 10500]}
  - {name: hill, count: 65, pattern: survey, speed_mps: [9, 16], region: [4000, 19000, 10000, 25000]}
  - {name: bridge, count: 50, pattern: orbit, speed_mps: [9, 16], region: [9500, 9500, 14500, 14500]}
  - {name: squadron, count: 25, pattern: patrol, speed_mps: [10, 16], region: [18500, 18500, 23500, 23500]}
handhelds:
  - {name: capital, count: 4200, placement: {kind: point, at: [21000, 21000], radius_m: 4200}, walk_mps: 0.8}
  - {name: stadium, count: 350, placement: {kind: point, at: [20200, 21600], radius_m: 220}, walk_mps: 0.5}
  - {name: port, count: 3000, placement: {kind: point, at: [22000, 7000], radius_m: 3700}, walk_mps: 0.8}
  - {name: harbor, count: 300, placement: {kind: point, at: [23000, 6000], radius_m: 200}, walk_mps: 0.5}
  - {name: hill, count: 2200, placement: {kind: point, at: [7000, 22000], radius_m: 3200}, walk_mps: 0.8}
  - {name: hospital, count: 250, placement: {kind: point, at: [7400, 21500], radius_m: 150}, walk_mps: 0.5}
  - {name: bridge, count: 1800, placement: {kind: point, at: [12000, 12000], radius_m: 2700}, walk_mps: 0.8}
  - {name: villages, count: 3000, placement: {kind: clustered, clusters: 200, radius_m: 150}, walk_mps: 0.8}
  - {name: searchers, count: 1000, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: staff, count: 100, placement: {kind: point, at: [2500, 2500], radius_m: 120}, walk_mps: 0.2, job_weight: 0, message_weight: 8}
jobs:
  report_fraction: 0.05
  phases: [{from_s: 0, to_s: 15, per_s: 1600}, {from_s: 15, to_s: 30, per_s: 3800}, {from_s: 30, per_s: 1600}]
messages:
  recipients: {team: 0.6, nearby: 0.25, anywhere: 0.12, command_post: 0.03}
  zipf_exponent: 0.8
  phases: [{from_s: 0, to_s: 15, per_s: 25000}, {from_s: 15, to_s: 30, per_s: 40000}, {from_s: 30, per_s: 25000}]
events:
  - {at_s: 19, kind: link_storm, fraction: 0.3, window_s: 1}
  - {at_s: 24, kind: kill, drone: {group: squadron, fraction: 1.0}}
