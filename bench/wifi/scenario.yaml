# Four drones at the density of peak.yaml, with as many handhelds as ns-3 carries in real time.
extends: ../../scenarios/peak.yaml
duration_s: 40
area: {width_m: 1960, height_m: 1960}
command_post: {at: [980, 980]}
drones:
  - {name: fleet, count: 4, pattern: orbit, speed_mps: [12, 22]}
handhelds:
  - {name: searchers, count: 6, placement: {kind: uniform}, walk_mps: 1.2}
jobs: {phases: [{from_s: 0, per_s: 1}]}
messages:
  recipients: {team: 0, nearby: 0.5, anywhere: 0.5, command_post: 0}
  phases: [{from_s: 0, per_s: 5}]
# ns-3 takes only the signal levels from here.
radio:
  drone: {correlation_time_s: 13}
