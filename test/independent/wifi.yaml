# Eight drones on the Wi-Fi model, with enough load for batches and postponed copies. Only one drone loses its disk,
# and every handheld keeps its own, so no promise of safety depends on the speed of the host.
seed: 4102
duration_s: 24
drain_s: 300
area: {width_m: 3200, height_m: 1800}
command_post: {at: [700, 900]}
drones:
  - {name: fleet, count: 8, pattern: patrol}
handhelds:
  - {name: steady, count: 24, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: absent, count: 4, placement: {kind: point, at: [700, 900], radius_m: 150}, walk_mps: 0.3}
  - {name: restarted, count: 8, placement: {kind: point, at: [2400, 900], radius_m: 150}, walk_mps: 0.8}
jobs:
  size_kb: [{value: 100, share: 0.7}, {value: 20, share: 0.3}]
  phases: [{from_s: 0, per_s: 10}]
messages:
  phases: [{from_s: 0, per_s: 200}]
  maydays: [{from_s: 0, per_s: 1}]
radio:
  wifi: {profile: three_radio}
events:
  - {at_s: 1, kind: handhelds_offline, group: absent, for_s: 20}
  - {at_s: 2, every_s: 5, kind: pause, drone: {random: 1}, for_s: 1.3}
  - {at_s: 4, kind: kill, drone: {nearest_to: [2400, 900]}, label: wiped}
  - {at_s: 4.5, kind: restart, drone: wiped, disk: empty}
  - {at_s: 6, every_s: 11, kind: kill_handhelds, group: restarted, for_s: 1.5, disk: same}
  - {at_s: 8, kind: radar, center: [1600, 900], radius_m: 1000, for_s: 2}
  - {at_s: 10, kind: partition, line: [[1600, 0], [1600, 1800]]}
  - {at_s: 16, kind: heal}
  - {at_s: 19, kind: kill, drone: {random: 4}, label: power-cut}
  - {at_s: 20, kind: restart, drone: power-cut, disk: same}
  - {at_s: 22, kind: link_storm, fraction: 0.4, window_s: 1}
