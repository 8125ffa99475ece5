# A mass mayday on the Wi-Fi model, faster than its broadcasts, while the drones at which entries wait are lost or cut off.
# The two lost disks are a repair apart, and every handheld keeps its own.
seed: 4104
duration_s: 30
drain_s: 300
area: {width_m: 3200, height_m: 1800}
command_post: {at: [700, 900]}
drones:
  - {name: fleet, count: 8, pattern: patrol}
handhelds:
  - {name: steady, count: 20, placement: {kind: uniform}, walk_mps: 1.2}
  - {name: absent, count: 4, placement: {kind: point, at: [700, 900], radius_m: 150}, walk_mps: 0.3}
  - {name: restarted, count: 12, placement: {kind: point, at: [2400, 900], radius_m: 150}, walk_mps: 0.8}
jobs:
  size_kb: [{value: 100, share: 0.7}, {value: 20, share: 0.3}]
  phases: [{from_s: 0, per_s: 6}]
messages:
  phases: [{from_s: 0, per_s: 120}]
  maydays: [{from_s: 0, per_s: 0.5}, {from_s: 3, to_s: 11, per_s: 30}]
radio:
  wifi: {profile: europe}
events:
  - {at_s: 1, kind: handhelds_offline, group: absent, for_s: 20}
  - {at_s: 2, every_s: 5, kind: pause, drone: {random: 1}, for_s: 1.3}
  - {at_s: 8, kind: kill, drone: {nearest_to: [2400, 900]}, label: wiped}
  - {at_s: 8.5, kind: restart, drone: wiped, disk: empty}
  - {at_s: 9, kind: kill_handhelds, group: restarted, for_s: 6, disk: same}
  - {at_s: 10, kind: partition, line: [[1600, 0], [1600, 1800]]}
  - {at_s: 12, kind: kill, drone: {random: 4}, label: power-cut}
  - {at_s: 13, kind: restart, drone: power-cut, disk: same}
  - {at_s: 18, kind: heal}
  - {at_s: 26, kind: kill, drone: {nearest_to: [700, 900]}, label: wiped-later}
  - {at_s: 27, kind: restart, drone: wiped-later, disk: empty}
